package rpc

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Pooled buffers have the sizes 1<<minBufferShift to 1<<maxBufferShift.
const (
	minBufferShift = 10
	maxBufferShift = 24
)

// bufferPools[i] holds pointers to the first byte of buffers of size 1<<i.
var bufferPools [maxBufferShift + 1]sync.Pool

func getBufferShift(size int) int { return max(bits.Len(uint(max(size, 1)-1)), minBufferShift) }

// getPooledBuffer returns size bytes of any content.
func getPooledBuffer(size int) []byte {
	shift := getBufferShift(size)
	if shift > maxBufferShift {
		return make([]byte, size)
	}
	if first, isPooled := bufferPools[shift].Get().(*byte); isPooled {
		return unsafe.Slice(first, 1<<shift)[:size]
	}
	return make([]byte, size, 1<<shift)
}

// putPooledBuffer takes back a result of getPooledBuffer.
func putPooledBuffer(buffer []byte) {
	if shift := getBufferShift(cap(buffer)); shift <= maxBufferShift {
		bufferPools[shift].Put(unsafe.SliceData(buffer))
	}
}

// ResponseBuffers collects the responses of calls, so that their memory can be reused. A reused
// buffer needs no zeroing, and is probably in the processor's cache. The zero value is empty.
type ResponseBuffers struct {
	mutex   sync.Mutex
	buffers [][]byte
	size    int
	// onExcess, if not nil, is called for each response that leaves size above sizeLimit.
	onExcess  func()
	sizeLimit int
}

// SetLimit makes b call onExcess, which must not block, once it holds more than sizeLimit bytes.
// It must precede the first use of b.
func (b *ResponseBuffers) SetLimit(sizeLimit int, onExcess func()) {
	b.sizeLimit, b.onExcess = sizeLimit, onExcess
}

// add takes a response that getPooledBuffer has returned. b may be nil.
func (b *ResponseBuffers) add(response []byte) {
	if b == nil || response == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.buffers = append(b.buffers, response)
	b.size += len(response)
	if b.onExcess != nil && b.size > b.sizeLimit {
		b.onExcess()
	}
}

// Release invalidates all responses so far. No caller may still wait for a call that uses b.
func (b *ResponseBuffers) Release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, buffer := range b.buffers {
		putPooledBuffer(buffer)
	}
	clear(b.buffers)
	b.buffers, b.size = b.buffers[:0], 0
}
