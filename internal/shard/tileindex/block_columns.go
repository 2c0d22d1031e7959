package tileindex

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
)

// The body of a block is its version and these columns. Each is a varint of twice its size, plus 1 if it is a
// Zstandard frame, and its bytes. Tiles are in storage order, where offsets are sums of sizes and coordinates repeat
// their steps. A step is the signed difference from the previous value.
const (
	// For each keyTemplate, in ascending order: the length that its text shares with the previous one; the length
	// of its text, its number count, and each number's position and width; the rest of its text.
	sharedLengthColumn = iota
	shapeColumn
	textColumn
	// For each tile: the step of its template's index; that of each of its numbers.
	templateStepColumn
	numberStepColumn
	// For each segment: the steps of its shard, term and sequence; the count of its tiles.
	segmentColumn
	runLengthColumn
	// For each tile: the byte count of its distance from the end of the previous tile of its segment; those bytes.
	gapLengthColumn
	gapColumn
	// For each tile: the lowest byte of its size; the rest.
	lowSizeColumn
	highSizeColumn
	// For each tile: the size and the state of its trailer, and the step of its time if that is TrailerUndated.
	trailerColumn
	columnCount
)

const (
	maxColumnSize = 4 << 20
	// A smaller column than minCompressedSize cannot pay for the framing of Zstandard.
	minCompressedSize = 16
)

var (
	// The first encoder finds no chance matches in random text, and the second more matches in the steps.
	getColumnEncoders = sync.OnceValue(func() (encoders []*zstd.Encoder) {
		for _, level := range [...]zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault} {
			// Only invalid options give an error.
			encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithAllLitEntropyCompression(true),
				zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(128<<10))
			encoders = append(encoders, encoder)
		}
		return encoders
	})
	getColumnDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumnSize), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// columns is a body that is being encoded.
type columns [columnCount][]byte

func (c *columns) appendUnsigned(column int, values ...int) {
	for _, value := range values {
		c[column] = wire.AppendUvarint(c[column], value)
	}
}

func (c *columns) appendSigned(column int, value int64) {
	c[column] = binary.AppendVarint(c[column], value)
}

func (c *columns) encode() []byte {
	body := []byte{codec.RecordVersion1}
	for _, column := range c {
		smallest, flag := column, 0
		for _, encoder := range getColumnEncoders() {
			if len(column) < minCompressedSize {
				break
			} else if compressed := encoder.EncodeAll(column, nil); len(compressed) < len(smallest) {
				smallest, flag = compressed, 1
			}
		}
		body = append(wire.AppendUvarint(body, 2*len(smallest)+flag), smallest...)
	}
	return body
}

// columnReaders is a body that is being decoded.
type columnReaders [columnCount]wire.Reader

// open reads what follows the version in the result of columns.encode.
func (c *columnReaders) open(reader *wire.Reader) {
	for index := range c {
		header := reader.Int(2*maxColumnSize + 1)
		column := reader.Raw(header / 2)
		if header%2 == 1 {
			var err error
			if column, err = getColumnDecoder().DecodeAll(column, nil); err != nil {
				reader.Fail()
			}
		}
		c[index] = *wire.NewReader(column)
	}
}

func (c *columnReaders) readSigned(column int) int64 {
	value := c[column].Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// isFinished reports whether each column has been read to its end without an error.
func (c *columnReaders) isFinished() bool {
	return !slices.ContainsFunc(c[:], func(reader wire.Reader) bool { return reader.Err() != nil || reader.Len() > 0 })
}
