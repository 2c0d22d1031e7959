package upload

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"stripeseal/internal/base/wire"
)

const (
	checksumSize        = 4
	shardIndexEntrySize = 16
	bloscHeaderSize     = 16
)

// NewReader fails only for invalid options.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2<<30))

// selectChunkCheck returns a function that is false for a proper prefix of a chunk of the array.
func (m *zarrMetadata) selectChunkCheck() (func([]byte) bool, error) {
	codec := zarrExtension{Name: cmp.Or(m.Compressor.ID, "bytes")}
	if len(m.Codecs) > 0 {
		codec = m.Codecs[len(m.Codecs)-1]
	}
	elementCount := multiplyLengths(m.getChunkShape())
	switch options := codec.Configuration; codec.Name {
	case "bytes":
		if size := elementCount * m.getElementSize(); size > 0 {
			return func(content []byte) bool { return len(content) >= size }, nil
		}
	case "blosc":
		return func(content []byte) bool {
			return len(content) >= bloscHeaderSize && int(binary.LittleEndian.Uint32(content[bloscHeaderSize-4:])) <= len(content)
		}, nil
	case "zstd":
		return func(content []byte) bool {
			decoded, err := zstdDecoder.DecodeAll(content, nil)
			return err == nil && len(decoded) > 0
		}, nil
	case "gzip":
		return func(content []byte) bool { return isDecodable(gzip.NewReader(bytes.NewReader(content))) }, nil
	case "zlib":
		return func(content []byte) bool { return isDecodable(zlib.NewReader(bytes.NewReader(content))) }, nil
	case "crc32c":
		return hasValidChecksum, nil
	case "sharding_indexed":
		hasChecksum := len(options.IndexCodecs) == 2 && options.IndexCodecs[1].Name == "crc32c"
		if innerCount := multiplyLengths(options.ChunkShape); hasChecksum && options.IndexLocation != "start" && innerCount > 0 {
			size := elementCount/innerCount*shardIndexEntrySize + checksumSize
			return func(content []byte) bool {
				return size > 0 && len(content) >= size && hasValidChecksum(content[len(content)-size:])
			}, nil
		}
	}
	return nil, fmt.Errorf("%w: the end of a chunk with the codec %q cannot be recognized", errNoDescriptor, codec.Name)
}

// getElementSize returns 0 for an unknown type. Version 2 counts bytes, as in "<u2", and version 3 bits, as in "uint16".
func (m *zarrMetadata) getElementSize() int {
	parseSuffix := func(dataType any) int {
		name, _ := dataType.(string)
		number, _ := strconv.Atoi(strings.TrimLeftFunc(name, func(character rune) bool { return !unicode.IsDigit(character) }))
		return number
	}
	return parseSuffix(m.Dtype) + parseSuffix(m.DataType)/8
}

func multiplyLengths(shape []int) int {
	product := 1
	for _, length := range shape {
		product *= length
	}
	return product
}

func isDecodable(decoder io.Reader, err error) bool {
	if err == nil {
		_, err = io.Copy(io.Discard, decoder)
	}
	return err == nil
}

func hasValidChecksum(content []byte) bool {
	end := len(content) - checksumSize
	return end > 0 && wire.Checksum(content[:end]) == binary.LittleEndian.Uint32(content[end:])
}
