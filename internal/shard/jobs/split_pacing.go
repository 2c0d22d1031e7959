package jobs

import (
	"context"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
)

const (
	// splitPacingBurst is the number of writes that may be admitted ahead of the copy.
	splitPacingBurst = importSliceCount / 2
	// splitPacingTimeout is the time without progress after which a copy holds back no write.
	splitPacingTimeout = 100 * time.Millisecond
)

// splitPacer admits one write to the children's ranges for every two records that are copied, in
// arrival order. Each catch-up round is then at most half as long as the one before, even if clients
// saturate the shard. A lighter load never waits.
type splitPacer struct {
	mutex sync.Mutex
	keys  tile.Range
	// requestedCount and allowedCount are running totals of writes.
	requestedCount, allowedCount int
	// progress is set and replaced whenever allowedCount changes. It is nil while all writes are admitted.
	progress *sched.Event
}

// recordCopy notes that count records of keys have been copied.
func (p *splitPacer) recordCopy(keys tile.Range, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.progress != nil {
		p.progress.Set()
	} else {
		p.allowedCount = p.requestedCount + splitPacingBurst
	}
	p.keys, p.progress = keys, &sched.Event{}
	p.allowedCount = min(p.allowedCount+count/2, p.requestedCount+splitPacingBurst)
}

// release admits all writes until the next recordCopy.
func (p *splitPacer) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.progress != nil {
		p.progress.Set()
		p.progress = nil
	}
}

// waitForTokens returns once a write of keys may be proposed.
func (p *splitPacer) waitForTokens(scheduler sched.Scheduler, keys []tile.RoutingKey) {
	p.mutex.Lock()
	position := 0
	for index := 0; p.progress != nil && index < len(keys); index++ {
		if p.keys.Contains(keys[index]) {
			p.requestedCount++
			position = p.requestedCount
		}
	}
	for p.progress != nil && position > p.allowedCount {
		progress := p.progress
		p.mutex.Unlock()
		if !progress.Wait(context.Background(), scheduler, splitPacingTimeout) {
			p.release()
		}
		p.mutex.Lock()
	}
	p.mutex.Unlock()
}
