package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// maxCopiedPartSize is the size up to which a copy is cheaper than another iovec.
	maxCopiedPartSize = 512
	// maxInlineWriteSize limits the time that a sender spends in the kernel's copy.
	maxInlineWriteSize = 256 << 10
	maxPooledBatchSize = 256 << 10
	// busyCallCount is the number of a connection's calls in progress from which a frame waits for
	// others. See journal/decisions/rpc-transport.md.
	busyCallCount = 4
)

var frameBatches = sync.Pool{New: func() any { return new(frameBatch) }}

// frameBatch is the frames of one write. Headers and small parts are copied; others are aliased.
type frameBatch struct {
	parts  [][]byte
	copied []byte
	// copiedStart is the offset of the bytes of copied that are not in parts yet.
	copiedStart int
	size        int
}

func (b *frameBatch) addFrame(header frameHeader, body [][]byte) {
	b.copied, b.size = header.append(b.copied), b.size+frameHeaderSize+header.size
	for _, part := range body {
		if len(part) <= maxCopiedPartSize {
			b.copied = append(b.copied, part...)
		} else {
			b.parts = append(b.getParts(), part)
		}
	}
}

func (b *frameBatch) getParts() [][]byte {
	if b.copiedStart < len(b.copied) {
		b.parts, b.copiedStart = append(b.parts, b.copied[b.copiedStart:]), len(b.copied)
	}
	return b.parts
}

func (b *frameBatch) release() {
	if cap(b.copied) <= maxPooledBatchSize {
		clear(b.parts)
		*b = frameBatch{parts: b.parts[:0], copied: b.copied[:0]}
		frameBatches.Put(b)
	}
}

// frameWriter queues frames without blocking. On a quiet connection a sender writes its frame
// itself. Otherwise a goroutine, which ends with the queue, writes many frames in one system call.
type frameWriter struct {
	// onError must not block.
	onError func(err error)
	// workers saves each deferred write the growth of a new stack.
	workers *workerPool
	traffic *trafficCounters
	// queuedSize counts the bytes that the kernel has not taken.
	queuedSize atomic.Int64
	// batchCount counts the completed writes.
	batchCount atomic.Int64

	mutex sync.Mutex
	// socket is nil until the handshake is complete.
	socket    *socket
	queued    *frameBatch
	isWriting bool
	isClosed  bool
}

func (e *Endpoint) newWriter(onError func(error)) *frameWriter {
	return &frameWriter{onError: onError, workers: &e.workers, traffic: &e.traffic}
}

// start begins to write, including the frames that were queued during the handshake.
func (w *frameWriter) start(socket *socket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.socket = socket
	if w.queued != nil {
		w.isWriting = true
		go w.drainQueue(nil, nil)
	}
}

// close drops the queued frames and all later ones.
func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed, w.queued = true, nil
}

// hasCapacity reports whether a frame of size bytes keeps the queue within limit, or would be its only one.
func (w *frameWriter) hasCapacity(size, limit int) bool {
	queuedSize := int(w.queuedSize.Load())
	return queuedSize == 0 || queuedSize+size <= limit
}

func (w *frameWriter) writeFrame(header frameHeader, body [][]byte, callCount int) {
	w.queueFrame(header, body)
	w.flush(callCount)
}

// queueFrame must be followed by flush.
func (w *frameWriter) queueFrame(header frameHeader, body [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	counters := w.traffic.getCounters(header)
	counters.frameCount.Add(1)
	counters.byteCount.Add(int64(frameHeaderSize + header.size))
	if w.queued == nil {
		counters.writeCount.Add(1)
		w.queued = frameBatches.Get().(*frameBatch)
	}
	w.queued.addFrame(header, body)
	w.queuedSize.Add(int64(frameHeaderSize + header.size))
}

// flush takes the number of calls in progress, which predicts whether more frames follow.
func (w *frameWriter) flush(callCount int) {
	w.mutex.Lock()
	batch := w.queued
	if batch == nil || w.isWriting || w.socket == nil {
		w.mutex.Unlock()
		return
	}
	if w.isWriting = true; callCount >= busyCallCount {
		w.mutex.Unlock()
		w.workers.startTask(func() {
			// The goroutines that are already runnable add their frames first.
			runtime.Gosched()
			w.drainQueue(nil, nil)
		})
		return
	}
	w.queued = nil
	w.mutex.Unlock()

	parts, isDone := batch.getParts(), false
	if batch.size <= maxInlineWriteSize {
		var err error
		if parts, isDone, err = w.socket.writeWithoutBlocking(parts); err != nil {
			w.onError(err)
			return
		}
	}
	if isDone {
		if batch = w.takeNextBatch(batch); batch == nil {
			return
		}
		parts = batch.getParts()
	}
	go w.drainQueue(batch, parts)
}

// takeNextBatch releases written, and returns the queued frames. If there are none, the caller
// stops being the writer.
func (w *frameWriter) takeNextBatch(written *frameBatch) *frameBatch {
	if written != nil {
		w.queuedSize.Add(-int64(written.size))
		w.batchCount.Add(1)
		written.release()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next := w.queued
	w.queued, w.isWriting = nil, next != nil
	return next
}

// drainQueue writes the remaining parts of batch, if any, and then the queue until it is empty.
func (w *frameWriter) drainQueue(batch *frameBatch, parts [][]byte) {
	for {
		if batch != nil {
			if err := w.socket.writeAll(parts); err != nil {
				w.onError(err)
				return
			}
		}
		if batch = w.takeNextBatch(batch); batch == nil {
			return
		}
		parts = batch.getParts()
	}
}
