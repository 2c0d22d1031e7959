package device

import (
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/processors"
	"stripeseal/internal/base/sched"
)

// Operation is a kind of I/O that a fault can affect.
type Operation uint8

// The operations.
const (
	OperationRead   Operation = iota // ReadAt and ReadFile
	OperationWrite                   // WriteAt, Discard and WriteFile
	OperationSync                    // Sync
	OperationCreate                  // Create
	operationCount
)

// meter holds the counters, the throttle and the injected faults of one device. Every I/O of
// both kinds of disk passes through admit.
type meter struct {
	written [CauseCount]atomic.Int64
	read    [CauseCount]atomic.Int64
	errors  [operationCount]atomic.Pointer[error]
	delay   atomic.Int64
	isHung  atomic.Bool
	pending pendingOperations
	// startedReadCount and finishedReadCount exclude probes.
	startedReadCount, finishedReadCount atomic.Int64
	latencies                           [operationCount]latencyWindow
	systemCalls                         [operationCount]processors.BlockingCalls
	// onWrite and onRead may be nil.
	onWrite, onRead func()

	throttle   Throttle
	mutex      sync.Mutex
	busyUntil  time.Duration
	lastFile   string
	nextOffset int64
}

// request is one I/O, as the meter sees it.
type request struct {
	operation Operation
	name      string
	offset    int64
	length    int64
	cause     Cause
}

// InjectError makes every later operation of this kind fail with err, without effect. A nil err
// removes the fault.
func (m *meter) InjectError(operation Operation, err error) { m.errors[operation].Store(&err) }

// InjectDelay adds delay to every later operation. Zero removes the fault.
func (m *meter) InjectDelay(delay time.Duration) { m.delay.Store(int64(delay)) }

// InjectHang blocks every later operation, until it is called with false.
func (m *meter) InjectHang(isHung bool) { m.isHung.Store(isHung) }

// ClearFaults removes all injected errors, the injected delay and the injected hang.
func (m *meter) ClearFaults() {
	for operation := range operationCount {
		m.InjectError(operation, nil)
	}
	m.InjectDelay(0)
	m.InjectHang(false)
}

// GetCounters implements Disk.
func (m *meter) GetCounters() Counters {
	var counters Counters
	for cause := range CauseCount {
		counters.Written[cause] = m.written[cause].Load()
		counters.Read[cause] = m.read[cause].Load()
	}
	return counters
}

func (m *meter) setCounters(counters Counters) {
	for cause := range CauseCount {
		m.written[cause].Store(counters.Written[cause])
		m.read[cause].Store(counters.Read[cause])
	}
}

// admit calls perform unless an error is injected, counts the blocks that it transferred, and
// returns no earlier than the throttled device would.
func (m *meter) admit(scheduler sched.Scheduler, io request, perform func() error) error {
	const hangPollInterval = 50 * time.Millisecond
	defer m.pending.begin().Add(-1)
	if io.operation == OperationRead && io.length > 0 {
		m.startedReadCount.Add(1)
		defer m.finishedReadCount.Add(1)
	}
	for m.isHung.Load() {
		sched.Sleep(scheduler, hangPollInterval)
	}
	defer m.recordLatency(scheduler, io, scheduler.Now())
	if delay := m.delay.Load(); delay > 0 {
		sched.Sleep(scheduler, time.Duration(delay))
	}
	if err := m.errors[io.operation].Load(); err != nil && *err != nil {
		return *err
	}
	if io.length > 0 {
		start := io.offset / BlockSize * BlockSize
		io.offset, io.length = start, RoundUp(io.offset+io.length)-start
	}
	var completion time.Duration
	if m.throttle != ThrottleNone {
		completion = m.reserveDevice(scheduler.Now(), io)
	}
	if err := m.systemCalls[io.operation].Run(perform); err != nil {
		return err
	}
	if io.operation == OperationRead {
		m.read[io.cause].Add(io.length)
		if m.onRead != nil && io.length > 0 {
			m.onRead()
		}
	} else {
		m.written[io.cause].Add(io.length)
		if m.onWrite != nil && io.length > 0 {
			m.onWrite()
		}
	}
	if completion > 0 {
		sleepUntil(scheduler, completion)
	}
	return nil
}
