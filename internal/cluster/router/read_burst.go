package router

import (
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

// maxLoneCount bounds readBurst.loneCount. A shard's reads are held while that is below half of it.
const maxLoneCount = 4

// readBurst lets the single reads of a viewport, which reach a gateway one by one, go to their leader in one packet.
// Each stays a call of its own, which is only sent later. See journal/decisions/read-bursts.md.
type readBurst struct {
	mutex sync.Mutex
	// A burst lasts for the MaxDelay of its first read.
	endsAt    time.Duration
	readCount int
	// loneCount rises with each burst of one read, such as those of a scan, and falls with each longer one.
	loneCount int
	held      []*Read
}

// addRead reports whether read is held, and whether its caller must then call takeHeld after read.MaxDelay.
func (b *readBurst) addRead(read *Read, now time.Duration) (isHeld, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isHeld = len(b.held) > 0; !isHeld && now >= b.endsAt {
		if b.readCount == 1 {
			b.loneCount = min(b.loneCount+1, maxLoneCount-1)
		} else {
			b.loneCount = max(b.loneCount-1, 0)
		}
		b.endsAt, b.readCount, isHeld = now+read.MaxDelay, 0, b.loneCount < maxLoneCount/2
	}
	if b.readCount++; isHeld {
		b.held = append(b.held, read)
	}
	return isHeld, len(b.held) == 1
}

func (b *readBurst) takeHeld() (held []*Read) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held, b.held = b.held, nil
	return held
}

// holdForBurst reports whether the read will be started by another task.
func (r *Read) holdForBurst() bool {
	burst, scheduler, delay := &r.state.shard.burst, r.state.router.scheduler, r.MaxDelay
	if delay == 0 {
		return false
	}
	isHeld, isFirst := burst.addRead(r, r.state.startedAt)
	if isFirst {
		scheduler.Go(func() {
			sched.Sleep(scheduler, delay)
			group := rpc.CallGroup{IsBorrowing: true}
			for _, read := range burst.takeHeld() {
				read.start(&group, scheduler.Now())
			}
			group.Flush()
		})
	}
	return isHeld
}
