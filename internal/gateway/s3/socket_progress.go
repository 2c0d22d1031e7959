package s3

import (
	"sync"
	"time"

	"stripeseal/internal/transport/rawsocket"
)

// sendProgress is when the kernel had last delivered a further rawsocket.ProgressSize bytes, and its total then.
type sendProgress struct {
	mutex         sync.Mutex
	deliveredAt   time.Duration
	deliveredSize uint64
}

// getLastDelivery asks the kernel for the progress of a response. Write calls do not show it: Linux wakes
// a blocked writer only after a third of the send buffer, over 1 MiB, has drained.
func (s *callerSocket) getLastDelivery(now time.Duration) time.Duration {
	progress := &s.sendProgress
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	_ = s.Control(func(descriptor uintptr) { // A closed socket makes no progress.
		if size := getDeliveredSize(int(descriptor)); size >= progress.deliveredSize+rawsocket.ProgressSize {
			progress.deliveredAt, progress.deliveredSize = now-getTimeSinceSend(int(descriptor)), size
		}
	})
	return progress.deliveredAt
}
