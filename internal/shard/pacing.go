package shard

import (
	"math"
	"sync/atomic"
	"time"

	"stripeseal/internal/admission"
)

const (
	// minPacedDeleteCount is the number of deletes from which a request is paced.
	minPacedDeleteCount = 32
	// From minPacingPutRate puts a second in a node's replicas, or after a seal, its leaders delete at
	// least baseDeleteRate tiles a second, plus deletesPerPut for each put. Expiry is thus faster than ingest.
	minPacingPutRate = 100
	baseDeleteRate   = 6000
	deletesPerPut    = 2
	// sealPacingTime follows a chunk of a seal, which is all that a node sees of the puts in other shards.
	sealPacingTime = time.Second
)

// activityMeter tells the governor of a node's writes, and of its disks' reads.
type activityMeter struct {
	governor *admission.Governor
	// putCount counts the puts that the node's replicas have applied since the last sample.
	putCount atomic.Int64

	// These are used only by sampleWrites. sealBytes is the node's counter, which has last risen at sealedAt.
	sampledAt, sealedAt time.Duration
	sealBytes           int64
	// readBytes is the counter at the last sampleReads.
	readBytes int64
}

func (m *activityMeter) recordPuts(count int64) {
	if count > 0 {
		m.putCount.Add(count)
		m.governor.RecordActivity()
	}
}

// sampleReads keeps repair paced for viewers, whose degraded reads share its links and disks.
func (m *activityMeter) sampleReads(readBytes int64) {
	if readBytes != m.readBytes {
		m.readBytes = readBytes
		m.governor.RecordActivity()
	}
}

func (m *activityMeter) sampleWrites(sealBytes int64, now time.Duration) {
	if sealBytes != m.sealBytes {
		m.sealBytes, m.sealedAt = sealBytes, now
		m.governor.RecordActivity()
	}
	elapsed := now - m.sampledAt
	if elapsed < scheduleInterval/2 {
		return
	}
	m.sampledAt = now
	putRate := float64(m.putCount.Swap(0)) / elapsed.Seconds()
	deleteRate := float64(math.MaxInt64)
	if putRate >= minPacingPutRate || sealBytes > 0 && now < m.sealedAt+sealPacingTime {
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
