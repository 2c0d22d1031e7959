package shard

import (
	"math"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/shard/sequencer"
)

const (
	// minPacedDeleteCount is the number of deletes from which a request is paced.
	minPacedDeleteCount = 32
	// minPacedPutCount is the number of puts from which a request waits for the followers' indexes.
	minPacedPutCount = 256
	// From minPacingPutRate puts a second in a node's replicas, its leaders delete at
	// least baseDeleteRate tiles a second, plus deletesPerPut for each put. Expiry is thus faster than ingest.
	minPacingPutRate = 100
	baseDeleteRate   = 6000
	deletesPerPut    = 2
)

// activityMeter tells the governor of a node's writes, and of its disks' reads.
type activityMeter struct {
	governor *admission.Governor
	// putCount counts the puts that the node's replicas have applied since the last sample.
	putCount atomic.Int64

	// These are used only by sampleActivity.
	sampledAt time.Duration
	diskBytes int64
}

func (m *activityMeter) recordPuts(count int64) {
	if count > 0 {
		m.putCount.Add(count)
		m.governor.RecordActivity()
	}
}

// sampleActivity takes the bytes that the capacity disks have sealed, or read for clients. Those are all
// that a node without a busy replica sees of them.
func (m *activityMeter) sampleActivity(diskBytes int64, now time.Duration) {
	if diskBytes != m.diskBytes {
		m.diskBytes = diskBytes
		m.governor.RecordActivity()
	}
	elapsed := now - m.sampledAt
	if elapsed < scheduleInterval/2 {
		return
	}
	m.sampledAt = now
	putRate := float64(m.putCount.Swap(0)) / elapsed.Seconds()
	deleteRate := float64(math.MaxInt64)
	if putRate >= minPacingPutRate {
		deleteRate = baseDeleteRate + deletesPerPut*putRate
	}
	m.governor.SetBaseRate(admission.Delete, deleteRate)
}

// paceDeletes delays the response to count committed deletes, each of which costs an index lookup on five
// replicas. A pause before their proposal would give concurrent writes more time to make its fence stale.
func (w *tileWriter) paceDeletes(count int) {
	if count >= minPacedDeleteCount {
		_ = w.term.Sleep(w.term.Governor.Reserve(admission.Delete, int64(count))) // The result stands even if the leadership ends.
	}
}

// waitForIndexes makes a write with many puts wait while the index of a voter is behind.
func (w *tileWriter) waitForIndexes(putCount int) error {
	if putCount < minPacedPutCount {
		return nil
	}
	for deadline := w.term.Now() + sequencer.AdmissionTimeout; ; {
		if err := w.term.Replica.CheckIndexBacklogs(); err == nil || w.term.Now() >= deadline {
			return err
		}
		if err := w.term.Sleep(sequencer.AdmissionRetryDelay); err != nil {
			return err
		}
	}
}
