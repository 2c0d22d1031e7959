package s3

import (
	"bytes"

	"github.com/klauspost/compress/gzip"
)

// gzipEncoder frames an archive as gzip, whose trailer lets a reader detect a cut at any offset. It does not
// compress, because tiles are compressed already.
type gzipEncoder struct {
	writer *gzip.Writer
	output bytes.Buffer
}

func newGzipEncoder() *gzipEncoder {
	encoder := &gzipEncoder{}
	encoder.writer, _ = gzip.NewWriterLevel(&encoder.output, gzip.NoCompression) // The level is valid.
	return encoder
}

// encodePart returns the bytes from which a reader decodes all of content. They are valid until the next call.
func (g *gzipEncoder) encodePart(content []byte, isLast bool) []byte {
	g.output.Reset()
	// Writes to a bytes.Buffer cannot fail.
	if _, _ = g.writer.Write(content); isLast {
		_ = g.writer.Close()
	} else {
		_ = g.writer.Flush()
	}
	return g.output.Bytes()
}
