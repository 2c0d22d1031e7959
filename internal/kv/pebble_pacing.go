package kv

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/admission"

	"github.com/cockroachdb/pebble/v2"
)

// See journal/write-latency.md.
const (
	// minWorkTime is the least time between two pauses of a compaction.
	minWorkTime = time.Millisecond
	// urgentSublevelCount is twice the depth of level 0 that starts a compaction.
	urgentSublevelCount = 8
)

// compactionPacer slows the compactions that nothing waits for. At full speed, one takes a processor
// and much of the SSD for seconds, and equally loaded nodes all start theirs at the same time.
type compactionPacer struct {
	governor    *admission.Governor
	isBehind    atomic.Bool
	waiterCount atomic.Int32
}

// getPause returns the pause after workTime of a compaction.
func (p *compactionPacer) getPause(workTime time.Duration) time.Duration {
	if p.isBehind.Load() || p.waiterCount.Load() > 0 {
		return 0
	}
	p.governor.Reserve(admission.IndexCompaction, int64(workTime))
	return p.governor.GetPause(admission.IndexCompaction)
}

func (p *compactionPacer) wrapGrant(grant pebble.CompactionGrantHandle) pebble.CompactionGrantHandle {
	return &pacedGrant{CompactionGrantHandle: grant, pacer: p, resumedAt: time.Now()}
}

type pacedGrant struct {
	pebble.CompactionGrantHandle
	pacer     *compactionPacer
	resumedAt time.Time
}

// CumulativeStats is called after 128 keys, and may block.
func (g *pacedGrant) CumulativeStats(pebble.CompactionGrantHandleStats) {
	if workTime := time.Since(g.resumedAt); workTime >= minWorkTime {
		time.Sleep(g.pacer.getPause(workTime))
		g.resumedAt = time.Now()
	}
}

// pacedDatabase paces the compactions that had to wait for their grant.
type pacedDatabase struct {
	pebble.DBForCompaction
	pacer *compactionPacer
}

// Schedule implements pebble.DBForCompaction.
func (d pacedDatabase) Schedule(grant pebble.CompactionGrantHandle) bool {
	return d.DBForCompaction.Schedule(d.pacer.wrapGrant(grant))
}
