package device

import (
	"time"

	"stripeseal/internal/base/sched"
)

// Throttle selects the device whose speed a disk imitates.
type Throttle uint8

// The throttles.
const (
	ThrottleNone Throttle = iota
	// ThrottleHDD serves one request at a time, at 180 MB/s plus 8 ms if it is not sequential.
	ThrottleHDD
	// ThrottleSSD transfers 400 MB/s and takes 0.2 ms for each sync.
	ThrottleSSD
)

const (
	hddSeekTime       = 8 * time.Millisecond
	hddBytesPerSecond = 180e6
	ssdSyncTime       = 200 * time.Microsecond
	ssdBytesPerSecond = 400e6
)

// reserveDevice queues io behind all earlier requests and returns its completion time.
func (m *meter) reserveDevice(now time.Duration, io request) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.throttle == ThrottleSSD {
		if io.operation == OperationSync {
			return max(m.busyUntil, now) + ssdSyncTime
		}
		m.busyUntil = max(m.busyUntil, now) + time.Duration(io.length*1e9/ssdBytesPerSecond)
		if io.operation == OperationWrite && m.busyUntil-now < ssdSyncTime {
			return 0 // The next request waits for it. A sleep would take longer than this transfer.
		}
		return m.busyUntil
	}
	if io.length == 0 {
		return 0
	}
	m.busyUntil = max(m.busyUntil, now) + time.Duration(io.length*1e9/hddBytesPerSecond)
	if io.name != m.lastFile || io.offset != m.nextOffset {
		m.busyUntil += hddSeekTime
	}
	m.lastFile, m.nextOffset = io.name, io.offset+io.length
	return m.busyUntil
}

func sleepUntil(scheduler sched.Scheduler, deadline time.Duration) {
	remaining := deadline - scheduler.Now()
	if _, isReal := scheduler.(sched.Real); isReal && remaining > 0 {
		sleepPrecisely(remaining)
	} else if remaining > 0 {
		sched.Sleep(scheduler, remaining)
	}
}
