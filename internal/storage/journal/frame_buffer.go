package journal

import (
	"math/bits"
	"sync"

	"stripeseal/internal/storage/device"
)

const (
	// A journal allocates contiguous buffers once this much waits for its disk. They take memory, and
	// their first touch can wait for the kernel to compact it, which a light load does not repay.
	minContiguousQueuedSize = 256 << 10
	maxContiguousCount      = 4
)

// frameBuffer is the reusable memory of a frameBuilder.
type frameBuffer struct {
	blocks      []byte
	logs        []byte
	descriptors []byte
	// owner is nil for a buffer of bufferPools.
	owner *contiguousBuffers
}

// bufferPools holds buffers by the base-2 logarithm of their size.
var bufferPools [bits.UintSize]sync.Pool

func getBufferPool(size int) (pool *sync.Pool, bufferSize int) {
	class := bits.Len(uint(size - 1))
	return &bufferPools[class], 1 << class
}

func takePooledBuffer(size int) *frameBuffer {
	pool, bufferSize := getBufferPool(size)
	if buffer, isReused := pool.Get().(*frameBuffer); isReused {
		return buffer
	}
	return &frameBuffer{blocks: device.AllocateBuffer(bufferSize)}
}

func (b *frameBuffer) release() {
	if b.owner == nil {
		pool, _ := getBufferPool(len(b.blocks))
		pool.Put(b)
		return
	}
	b.owner.mutex.Lock()
	defer b.owner.mutex.Unlock()
	b.owner.unused = append(b.owner.unused, b)
}

// contiguousBuffers is one journal's buffers in huge pages, from which a disk writes faster
// (journal/decisions/devices.md). They have one size, and are never freed.
type contiguousBuffers struct {
	mutex  sync.Mutex
	unused []*frameBuffer
	count  int
}

// take returns a pooled buffer if no contiguous one is unused or due.
func (c *contiguousBuffers) take(size int, queuedSize int64) *frameBuffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := len(c.unused) - 1; last >= 0 {
		buffer := c.unused[last]
		c.unused = c.unused[:last]
		return buffer
	}
	if c.count == maxContiguousCount || queuedSize < minContiguousQueuedSize {
		return takePooledBuffer(size)
	}
	c.count++
	return &frameBuffer{blocks: device.AllocateContiguousBuffer(size), owner: c}
}
