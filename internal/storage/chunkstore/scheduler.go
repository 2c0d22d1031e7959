package chunkstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

var classMetrics = [classCount]latency.DiskMetrics{
	latency.GetDiskMetrics("interactive"), latency.GetDiskMetrics("bulk"), latency.GetDiskMetrics("seal"), latency.GetDiskMetrics("background"),
}

// diskScheduler runs the I/O of one capacity disk in the order of an ioQueue. Each caller does
// its own I/O, so an uncontended request needs no handoff.
type diskScheduler struct {
	scheduler sched.Scheduler
	file      device.File

	mutex      sync.Mutex
	queue      ioQueue
	isTimerSet bool
}

func newDiskScheduler(scheduler sched.Scheduler, file device.File) *diskScheduler {
	return &diskScheduler{scheduler: scheduler, file: file, queue: newIOQueue()}
}

// read returns length bytes from offset, or ErrBusy if the queue of flow in class is full.
func (s *diskScheduler) read(offset int64, length int, class ioClass, flow Flow, cause device.Cause) ([]byte, error) {
	return s.run(&transfer{class: class, flowID: flow, cause: cause, offset: offset, length: length}, nil)
}

// writeMethod is device.File.WriteAt or device.File.WriteThrough.
type writeMethod func(file device.File, buffer []byte, offset int64, cause device.Cause) error

// write writes buffer without a sync, or returns ErrBusy if the queue of class is full.
func (s *diskScheduler) write(method writeMethod, buffer []byte, offset int64, class ioClass, cause device.Cause) error {
	_, err := s.run(&transfer{class: class, cause: cause, isWrite: true, write: method, offset: offset, length: len(buffer)}, buffer)
	return err
}

func (s *diskScheduler) run(current *transfer, buffer []byte) ([]byte, error) {
	length, metrics, queuedAt := current.length, &classMetrics[current.class], s.scheduler.Now()
	s.mutex.Lock()
	if s.queue.isFull(current.class, current.flowID) {
		s.mutex.Unlock()
		return nil, ErrBusy
	}
	for {
		mustWait := s.enqueue(current)
		s.mutex.Unlock()
		if mustWait {
			current.signal.Wait(context.Background(), sched.Forever)
		}
		if current.isServed {
			return current.data, current.err
		}
		if buffer == nil {
			buffer = make([]byte, max(length, current.ioSize))
		}
		startedAt := s.scheduler.Now()
		err := s.perform(current, buffer[length-current.length:][:current.ioSize])
		now := s.scheduler.Now()
		metrics.Wait.Record(startedAt - queuedAt)
		metrics.Service.Record(now - startedAt)
		queuedAt = now
		s.mutex.Lock()
		if current.offset != s.queue.headOffset {
			metrics.Seeks.Inc()
		}
		s.queue.finishIO(current, now-startedAt, now)
		if err != nil || current.ioSize >= current.length {
			s.dispatch(nil, now)
			s.mutex.Unlock()
			return buffer[:length:length], err
		}
		current.offset += int64(current.ioSize)
		current.length -= current.ioSize
		current.isStarted, current.followers = true, nil
	}
}

func (s *diskScheduler) perform(current *transfer, buffer []byte) error {
	if current.isWrite {
		return current.write(s.file, buffer, current.offset, current.cause)
	}
	err := s.file.ReadAt(buffer, current.offset, current.cause)
	for _, follower := range current.followers {
		// Each response belongs to its caller, so overlapping reads must not share memory.
		follower.data = slices.Clone(buffer[follower.offset-current.offset:][:follower.length])
		follower.isServed, follower.err = true, err
		follower.signal.Notify()
	}
	return err
}

// enqueue returns true if current must wait for its signal. The mutex is held.
func (s *diskScheduler) enqueue(current *transfer) bool {
	s.queue.add(current)
	if s.dispatch(current, s.scheduler.Now()) {
		return false
	}
	s.ensureSignal(current)
	return true
}

func (s *diskScheduler) ensureSignal(current *transfer) {
	if current.signal == nil {
		current.signal = s.scheduler.NewSignal()
	}
}

// dispatch starts what may run, and returns true if that includes caller. The mutex is held.
func (s *diskScheduler) dispatch(caller *transfer, now time.Duration) (isCallerStarted bool) {
	for next := s.queue.startNext(now); next != nil; next = s.queue.startNext(now) {
		if next == caller {
			isCallerStarted = true
			continue
		}
		if slices.Contains(next.followers, caller) {
			s.ensureSignal(caller)
		}
		next.signal.Notify()
	}
	if s.queue.activeCount == 0 && len(s.queue.classes[classBackground].waiting) > 0 && !s.isTimerSet {
		s.isTimerSet = true
		delay := s.queue.backgroundResumesAt - now
		s.scheduler.Go(func() { s.resumeBackground(delay) })
	}
	return isCallerStarted
}

func (s *diskScheduler) resumeBackground(delay time.Duration) {
	sched.Sleep(s.scheduler, delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isTimerSet = false
	s.dispatch(nil, s.scheduler.Now())
}
