package audit

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
)

const (
	// A batch of compressedBatchVersion is that byte, and a batch of batchVersion as a DEFLATE stream. It needs feature level 3.
	compressedBatchVersion = 2
	// minCompressedSize is the size below which a batch gains too little for the compressor's memory.
	minCompressedSize = 2 << 10
	// maxDecompressedSize exceeds any batch, also after purges have added digests.
	maxDecompressedSize = 16 << 20
)

// CompressBatch returns the stored form of Batch.Data at feature level 3.
func CompressBatch(data []byte) []byte {
	if len(data) < minCompressedSize {
		return data
	}
	compressed := bytes.NewBuffer([]byte{compressedBatchVersion})
	// The level is valid, and a Buffer does not fail.
	writer, _ := flate.NewWriter(compressed, flate.DefaultCompression)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return compressed.Bytes()
}

func isCompressed(data []byte) bool { return len(data) > 0 && data[0] == compressedBatchVersion }

// decompressBatch accepts both stored forms.
func decompressBatch(data []byte) ([]byte, error) {
	if !isCompressed(data) {
		return data, nil
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxDecompressedSize))
	if len(plain) == maxDecompressedSize {
		return nil, fmt.Errorf("the batch of audit records exceeds %d bytes", maxDecompressedSize)
	}
	return plain, err
}
