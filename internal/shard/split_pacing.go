package shard

import (
	"sync"
	"time"

	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

const (
	// pacingBurst is the number of writes that may be admitted ahead of the copy.
	pacingBurst = importSliceCount / 2
	// pacingTimeout is the time without progress after which a copy holds back no write.
	pacingTimeout = 100 * time.Millisecond
)

// splitPacer admits one write to the children's ranges for every two records that are copied, in
// arrival order. Each catch-up round is then at most half as long as the one before, even if clients
// saturate the shard. A lighter load never waits.
type splitPacer struct {
	mutex    sync.Mutex
	keys     tile.Range
	isPacing bool
	// requestedCount and allowedCount are running totals of writes.
	requestedCount, allowedCount int
	// progress is set and replaced whenever allowedCount or isPacing changes. It is nil unless isPacing.
	progress *sched.Event
}

// recordCopy notes that count records of keys have been copied.
func (p *splitPacer) recordCopy(keys tile.Range, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPacing {
		p.progress.Set()
	} else {
		p.allowedCount = p.requestedCount + pacingBurst
	}
	p.keys, p.isPacing, p.progress = keys, true, &sched.Event{}
	p.allowedCount = min(p.allowedCount+count/2, p.requestedCount+pacingBurst)
}

// release admits all writes until the next recordCopy.
func (p *splitPacer) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPacing {
		p.progress.Set()
		p.isPacing, p.progress = false, nil
	}
}

// waitForTurn returns once a write of keys may be proposed.
func (p *splitPacer) waitForTurn(scheduler sched.Scheduler, keys []tile.RoutingKey) {
	p.mutex.Lock()
	turn := 0
	for index := 0; p.isPacing && index < len(keys); index++ {
		if p.keys.Contains(keys[index]) {
			p.requestedCount++
			turn = p.requestedCount
		}
	}
	for p.isPacing && turn > p.allowedCount {
		progress := p.progress
		p.mutex.Unlock()
		if !progress.Wait(background, scheduler, pacingTimeout) {
			p.release()
		}
		p.mutex.Lock()
	}
	p.mutex.Unlock()
}
