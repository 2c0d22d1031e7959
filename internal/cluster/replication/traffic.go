package replication

import "sync/atomic"

// TrafficKind is a class of messages. A batch counts as its lowest class, which is usually its cause.
type TrafficKind uint8

const (
	trafficAppend TrafficKind = iota
	trafficAppendResponse
	trafficConfirm
	trafficConfirmResponse
	trafficOther
	trafficHeartbeat
	trafficClock
	// TrafficKindCount is the number of classes.
	TrafficKindCount
)

var trafficKindNames = [TrafficKindCount]string{"append", "append_response", "confirm", "confirm_response", "other", "heartbeat", "clock"}

func (k TrafficKind) String() string { return trafficKindNames[k] }

func (k messageKind) getTrafficKind() TrafficKind {
	switch k {
	case kindAppend:
		return trafficAppend
	case kindAppendResponse:
		return trafficAppendResponse
	case kindConfirm:
		return trafficConfirm
	case kindConfirmResponse:
		return trafficConfirmResponse
	case kindLeaderHeartbeat:
		return trafficHeartbeat
	case kindClockQuery, kindClockReading:
		return trafficClock
	}
	return trafficOther
}

// TrafficCounts counts what a node has sent to its replication peers since it started.
type TrafficCounts struct{ Messages, Batches [TrafficKindCount]int64 }

// batchContents counts the messages of one batch.
type batchContents [TrafficKindCount]int32

// getCause returns the lowest class in the batch, or trafficHeartbeat.
func (c *batchContents) getCause() (cause TrafficKind) {
	for cause < trafficHeartbeat && c[cause] == 0 {
		cause++
	}
	return cause
}

type trafficCounters struct {
	messages, batches [TrafficKindCount]atomic.Int64
}

func (t *trafficCounters) addBatch(contents *batchContents) {
	t.batches[contents.getCause()].Add(1)
	for kind, count := range contents {
		if count > 0 {
			t.messages[kind].Add(int64(count))
		}
	}
}

func (t *trafficCounters) getCounts() (counts TrafficCounts) {
	for kind := range TrafficKindCount {
		counts.Messages[kind], counts.Batches[kind] = t.messages[kind].Load(), t.batches[kind].Load()
	}
	return counts
}
