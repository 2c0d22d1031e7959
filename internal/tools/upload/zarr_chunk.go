package upload

import (
	"bufio"
	"compress/bzip2"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
)

// This file recognizes the end of the output of Zarr's codecs.

const (
	checksumSize        = 4
	shardIndexEntrySize = 16
)

// NewReader fails only for invalid options.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2<<30))

// newStream reads content from its start.
func newStream(content *io.SectionReader) io.Reader {
	return io.NewSectionReader(content, 0, content.Size())
}

func isDecodable(decoder io.Reader, err error) bool {
	var size int64
	if err == nil {
		size, err = io.Copy(io.Discard, decoder)
	}
	return err == nil && size > 0
}

func isWholeGzip(content *io.SectionReader) bool {
	return isDecodable(gzip.NewReader(newStream(content)))
}

func isWholeZlib(content *io.SectionReader) bool {
	return isDecodable(zlib.NewReader(newStream(content)))
}

func isWholeBzip2(content *io.SectionReader) bool {
	return isDecodable(bzip2.NewReader(newStream(content)), nil)
}

func isWholeJSON(content *io.SectionReader) bool {
	return unmarshalJSON(readRange(content, 0, content.Size()), new(json.RawMessage)) == nil
}

func isWholeZstd(content *io.SectionReader) bool {
	if content.Size() < minPartSize {
		decoded, err := zstdDecoder.DecodeAll(readRange(content, 0, content.Size()), nil)
		return err == nil && len(decoded) > 0
	}
	decoder, _ := zstd.NewReader(newStream(content), zstd.WithDecoderConcurrency(1)) // The options are valid.
	defer decoder.Close()
	return isDecodable(decoder, nil)
}

// readLength returns the little-endian number of 32 bits at offset, or -1.
func readLength(content *io.SectionReader, offset int64) int64 {
	if field := readRange(content, offset, 4); field != nil {
		return int64(binary.LittleEndian.Uint32(field))
	}
	return -1
}

func isWholeBlosc(content *io.SectionReader) bool {
	const sizeOffset = 12
	size := readLength(content, sizeOffset)
	return size > sizeOffset && size <= content.Size()
}

func isWholeXZ(content *io.SectionReader) bool {
	const footerSize = 12
	footer := readRange(content, content.Size()-footerSize, footerSize)
	return footer != nil && string(footer[10:]) == "YZ" && binary.LittleEndian.Uint32(footer) == crc32.ChecksumIEEE(footer[4:10])
}

// isWholeLZ4 takes the decoded size followed by one block, whose sequences must add up to it.
func isWholeLZ4(content *io.SectionReader) bool {
	const minMatchLength, offsetSize = 4, 2
	input := bufio.NewReader(io.NewSectionReader(content, 4, content.Size()))
	extendLength := func(nibble byte) int {
		length := int(nibble)
		for isContinued := nibble == 0x0f; isContinued; {
			next, _ := input.ReadByte() // The next read fails too.
			length, isContinued = length+int(next), next == 0xff
		}
		return length
	}
	for remaining := int(readLength(content, 0)); remaining > 0; {
		token, err := input.ReadByte()
		literalCount := extendLength(token >> 4)
		if count, _ := input.Discard(literalCount); err != nil || count < literalCount {
			return false
		} else if remaining -= literalCount; remaining == 0 {
			return true
		}
		_, _ = input.Discard(offsetSize) // The next read fails too.
		remaining -= minMatchLength + extendLength(token&0x0f)
	}
	return false
}

// hasAllElements takes a count, and that many elements that each start with their length.
func hasAllElements(content *io.SectionReader) bool {
	count, offset := readLength(content, 0), int64(4)
	for ; count > 0; count-- {
		length := readLength(content, offset)
		if length < 0 {
			return false
		}
		offset += 4 + length
	}
	return offset <= content.Size()
}

// hasValidChecksum takes data followed by its CRC-32C.
func hasValidChecksum(content *io.SectionReader) bool {
	end, checksum := content.Size()-checksumSize, crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err := io.CopyN(checksum, newStream(content), max(end, 0))
	return end > 0 && err == nil && int64(checksum.Sum32()) == readLength(content, end)
}

// skipChecksum returns the check of data that has a checksum at its start or end.
func skipChecksum(check endCheck, isAtStart bool) endCheck {
	return func(content *io.SectionReader) bool {
		start := int64(0)
		if isAtStart {
			start = checksumSize
		}
		return content.Size() > checksumSize && check(io.NewSectionReader(content, start, content.Size()-checksumSize))
	}
}

// selectShardCheck returns nil for an index that it cannot decode. A whole shard has its index, and every chunk in that.
func selectShardCheck(options map[string]any, elementCount int) endCheck {
	order, trailerSize, innerCount := binary.ByteOrder(binary.LittleEndian), 0, multiplyLengths(options["chunk_shape"])
	for _, codec := range convertList(options["index_codecs"], newZarrExtension) {
		switch {
		case codec.name == "crc32c":
			trailerSize += checksumSize
		case codec.name != "bytes":
			return nil
		case codec.options["endian"] == "big":
			order = binary.BigEndian
		}
	}
	if innerCount <= 0 || elementCount < innerCount {
		return nil
	}
	indexSize := int64(elementCount/innerCount*shardIndexEntrySize + trailerSize)
	return func(content *io.SectionReader) bool {
		start := content.Size() - indexSize
		if options["index_location"] == "start" {
			start = 0
		}
		index := readRange(content, start, indexSize)
		if index == nil || trailerSize > 0 && !hasValidChecksum(newSection(index)) {
			return false
		}
		isPlausible := trailerSize > 0 || content.Size() == indexSize
		for entry := range slices.Chunk(index[:len(index)-trailerSize], shardIndexEntrySize) {
			if offset, size := order.Uint64(entry), order.Uint64(entry[8:]); offset != math.MaxUint64 || size != math.MaxUint64 {
				if isPlausible = true; size == 0 || offset > uint64(content.Size()) || size > uint64(content.Size())-offset {
					return false
				}
			}
		}
		return isPlausible
	}
}
