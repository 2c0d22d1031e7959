package s3

import (
	"archive/tar"
	"bytes"

	"stripeseal/client"
)

// getEntryMemory returns what a tile of contentSize bytes adds to the batch of a tar upload. The content type is
// part of entryOverhead, so that batches end at the same tiles with any MIME table.
func getEntryMemory(key string, attributes *client.Attributes, contentSize int) int {
	return headerCopyCount*(len(key)+attributes.EstimateSize()-len(attributes.ContentType)) + contentSize + entryOverhead
}

// getMaxBatchMemory covers a batch of a tar upload and its last tile.
func (r *request) getMaxBatchMemory() int64 { return archiveBatchSize + r.getTileLimit() }

// getBatchMemory is getMaxBatchMemory for a known body. Sparse files and attributes make its tiles exceed it.
func (r *request) getBatchMemory(body []byte, attributes *client.Attributes) (size int64) {
	archive, limit := tar.NewReader(bytes.NewReader(body)), r.getMaxBatchMemory()
	for size < limit {
		header, err := archive.Next()
		if err != nil { // The extraction ends at the same entry.
			return size
		}
		size += int64(getEntryMemory(r.key+header.Name, attributes, int(min(max(header.Size, 0), limit))))
	}
	return limit
}
