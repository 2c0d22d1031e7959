package shard

import (
	"sync"
	"sync/atomic"
	"time"
)

// See journal/write-latency.md.
const (
	// minPacedDeleteCount is the number of deletes from which a request is paced.
	minPacedDeleteCount = 32
	// Pacing applies from minPacingPutRate puts a second in a node's replicas, and for sealPacingTime after
	// it has stored a chunk of a seal, which is all that it sees of the puts in its followers' other shards.
	minPacingPutRate = 100
	sealPacingTime   = time.Second
	// A node's leaders then delete baseDeleteRate tiles a second, plus deletesPerPut for each put, so
	// that expiry always outruns ingest.
	baseDeleteRate = 6000
	deletesPerPut  = 2
	// maxDeletePause is half of the time from which a sender's window shrinks. So pacing causes no
	// refusal, and a sender with many thousands of deletes in flight exceeds the rate.
	maxDeletePause = 125 * time.Millisecond
)

// deletePacer slows an expiry wave while clients put. Each delete costs an index
// lookup on five replicas, and a sender that is not held back takes all of their time.
type deletePacer struct {
	// putCount counts the puts that the node's replicas have applied since the last sample.
	putCount atomic.Int64

	mutex     sync.Mutex
	sampledAt time.Duration
	// sealBytes is the node's counter at the last sample, which paces deletes until sealExpiry if it has risen.
	sealBytes  int64
	sealExpiry time.Duration
	// rate is in deletes a second, or 0 while they are not paced.
	rate       int64
	nextTurnAt time.Duration
}

func (p *deletePacer) sampleWrites(sealBytes int64, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sealBytes != p.sealBytes {
		p.sealBytes, p.sealExpiry = sealBytes, now+sealPacingTime
	}
	if elapsed := now - p.sampledAt; elapsed >= scheduleInterval/2 {
		putRate := p.putCount.Swap(0) * int64(time.Second) / int64(elapsed)
		if p.sampledAt, p.rate = now, 0; putRate >= minPacingPutRate || now < p.sealExpiry {
			p.rate = baseDeleteRate + deletesPerPut*putRate
		}
	}
}

// takeTurn returns the pause before the response to count deletes.
func (p *deletePacer) takeTurn(count int, now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 {
		return 0
	}
	pause := min(max(p.nextTurnAt-now, 0), maxDeletePause)
	p.nextTurnAt = now + pause + time.Duration(int64(count)*int64(time.Second)/p.rate)
	return pause
}

// paceDeletes delays the response to count committed deletes. A pause before their proposal would
// give concurrent writes more time to make its fence stale.
func (w *tileWriter) paceDeletes(count int) {
	if count < minPacedDeleteCount || w.service.IsPacingDisabled {
		return
	}
	if pause := w.service.deletePacer.takeTurn(count, w.term.Now()); pause > 0 {
		_ = w.term.Sleep(pause) // The result stands even if the leadership ends.
	}
}
