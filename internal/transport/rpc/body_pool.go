package rpc

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// Bodies of Bulk requests are pooled above minPooledBodySize, in capacities that are a power of
	// two plus bodySlack, which leaves space for the header of a full chunk or upload.
	minPooledBodySize = 256 << 10
	bodySlack         = 8 << 10
	// maxPooledBytes limits the unused bodies, which are dropped after bodyPoolTimeout without a return.
	maxPooledBytes  = 160 << 20
	bodyPoolTimeout = 5 * time.Second
)

// bodyPool keeps the large bodies of a process. The collector would zero each of them, and its heap
// would grow by twice their size. A sync.Pool strands one buffer for each CPU and size.
type bodyPool struct {
	mutex sync.Mutex
	// unused is keyed by capacity.
	unused      map[int][][]byte
	unusedBytes int
	timer       *time.Timer
}

var requestBodies bodyPool

func getBodyCapacity(size int) int { return 1<<bits.Len(uint(size-bodySlack-1)) + bodySlack }

// allocateBody returns the buffer for the body of a frame. Its content is arbitrary.
func allocateBody(header frameHeader) []byte {
	if header.kind != frameRequest || header.method&Bulk == 0 || header.size <= minPooledBodySize {
		return make([]byte, header.size)
	}
	capacity := getBodyCapacity(header.size)
	if body := requestBodies.take(capacity); body != nil {
		return body[:header.size]
	}
	return make([]byte, header.size, capacity)
}

// RecycleBody lets a later request reuse a Request.Body. Nothing may refer to it afterwards.
func RecycleBody(body []byte) {
	if len(body) > minPooledBodySize && cap(body) == getBodyCapacity(len(body)) {
		requestBodies.put(body)
	}
}

func (p *bodyPool) take(capacity int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bodies := p.unused[capacity]
	last := len(bodies) - 1
	if last < 0 {
		return nil
	}
	body := bodies[last]
	bodies[last] = nil
	p.unused[capacity], p.unusedBytes = bodies[:last], p.unusedBytes-capacity
	return body
}

func (p *bodyPool) put(body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unusedBytes+cap(body) > maxPooledBytes {
		return
	}
	if p.unused == nil {
		p.unused, p.timer = map[int][][]byte{}, time.AfterFunc(bodyPoolTimeout, p.dropUnused)
	}
	p.unused[cap(body)], p.unusedBytes = append(p.unused[cap(body)], body), p.unusedBytes+cap(body)
	p.timer.Reset(bodyPoolTimeout)
}

func (p *bodyPool) dropUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.unused)
	p.unusedBytes = 0
}
