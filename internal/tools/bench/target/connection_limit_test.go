package target

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionLimitGrowsAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newConnectionLimit(time.Tick(handshakeInterval))
		var admittedCount, schedulingDelay atomic.Int64
		limit.measureDelay = func() time.Duration { return time.Duration(schedulingDelay.Load()) }
		done := make(chan struct{})
		for range 2 * maxConnections {
			go func() {
				limit.acquire()
				admittedCount.Add(1)
				<-done
				limit.release()
			}()
		}
		expectAdmitted := func(delay time.Duration, expected int64) {
			time.Sleep(delay)
			synctest.Wait()
			if actual := admittedCount.Load(); actual != expected {
				t.Errorf("%d requests are admitted after another %v; expected %d", actual, delay, expected)
			}
		}
		expectAdmitted(0, initialTLSConnections)
		expectAdmitted(10*handshakeInterval, initialTLSConnections+10)
		schedulingDelay.Store(int64(2 * maxSchedulingDelay))
		expectAdmitted(time.Minute, initialTLSConnections+10)
		schedulingDelay.Store(0)
		expectAdmitted(time.Minute, maxConnections)
		close(done)
		expectAdmitted(0, 2*maxConnections)
	})
}
