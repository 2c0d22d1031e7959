package s3

import "time"

// Work memory is what a handler needs to decode a document or the responses of shards. Their size is not known
// in advance, so the worst case is reserved, but never while the handler waits for its caller. It has a pool of
// its own, because requests that hold a body would otherwise wait for each other.
const (
	workMemoryLimit = 512 << 20
	// Reservations of up to maxSmallWorkSize, such as that of a viewport, may exceed the limit by a quarter.
	maxSmallWorkSize = 4 << 20
	// infoMemory covers the key and the attributes of one tile: received, decoded and formatted.
	infoMemory = 32 << 10
	// partMemory is the same for the record of a part.
	partMemory = 1 << 10
)

// reserveWorkMemory adds size bytes to what the request holds until releaseWorkMemory or the end of its handler.
func (c *connection) reserveWorkMemory(size int, timeout time.Duration) error {
	if size <= unreservedSize {
		return nil
	}
	limit := int64(workMemoryLimit)
	if size <= maxSmallWorkSize {
		limit += limit / 4
	}
	return c.acquireWorkMemory(size, limit, timeout)
}

func (c *connection) acquireWorkMemory(size int, limit int64, timeout time.Duration) error {
	if !c.request.server.workMemory.acquire(c, int64(size), limit, timeout) {
		return errMemoryExhausted
	}
	c.workSize += int64(size)
	return nil
}

func (c *connection) releaseWorkMemory() {
	if c.workSize > 0 {
		c.request.server.workMemory.release(c, c.workSize)
		c.workSize = 0
		c.markActive()
	}
}
