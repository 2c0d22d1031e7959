// Package sim is a deterministic, single-threaded implementation of sched.Scheduler with a
// virtual clock. Tasks are coroutines; a seed decides the order in which runnable tasks resume.
package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

// World holds the clock and the tasks of all simulated processes.
type World struct {
	// Rand is the only source of randomness in a simulation.
	Rand *rand.Rand

	now       time.Duration
	timers    timerHeap
	nextTimer uint64
	runnable  []*task
	current   *task
	processes []*Process
	trace     uint64
}

// NewWorld returns an empty World at time zero.
func NewWorld(seed uint64) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 0x5ea1))}
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// GetTraceHash returns a hash of every scheduling step so far. Equal seeds give equal hashes.
func (w *World) GetTraceHash() uint64 { return w.trace }

// After calls callback after delay, outside any task. The callback must not block.
func (w *World) After(delay time.Duration, callback func()) { w.addTimer(delay, callback) }

// Run runs main as a task of a new process until it returns, and then kills every process.
// It returns an error if main is still blocked after timeout of virtual time. A test may call
// t.Fatal from any task.
func (w *World) Run(timeout time.Duration, main func(process *Process)) error {
	defer func() {
		// A task that panics may leave a mutex locked, which would block the deferred calls of the others.
		if value := recover(); value != nil {
			panic(value)
		}
		w.current = nil
		for _, process := range w.processes {
			process.Kill()
		}
	}()
	isDone := false
	process := w.NewProcess()
	process.Go(func() {
		main(process)
		isDone = true
	})
	deadline := w.now + timeout
	for !isDone {
		switch {
		case len(w.runnable) > 0:
			w.resumeRandomTask()
		case len(w.timers) > 0 && w.timers[0].deadline <= deadline:
			expired := heap.Pop(&w.timers).(*timer)
			w.now = expired.deadline
			expired.callback()
		default:
			return fmt.Errorf("main task is still blocked after %v of virtual time", timeout)
		}
	}
	return nil
}

func (w *World) resumeRandomTask() {
	index, last := w.Rand.IntN(len(w.runnable)), len(w.runnable)-1
	next := w.runnable[index]
	w.runnable[index] = w.runnable[last]
	w.runnable = w.runnable[:last]
	process := next.process
	switch {
	case process.isKilled:
	case process.isPaused:
		process.suspended = append(process.suspended, next)
	default:
		const fnvPrime = 1099511628211
		w.trace = (w.trace ^ uint64(w.now) ^ next.id<<40) * fnvPrime
		w.current = next
		next.resume()
		w.current = nil
		if process.isKilled {
			process.unwindTasks()
		}
	}
}

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
	index    int // position in timerHeap, or -1 once removed
}

func (w *World) addTimer(delay time.Duration, callback func()) *timer {
	w.nextTimer++
	added := &timer{deadline: w.now + max(delay, 0), sequence: w.nextTimer, callback: callback}
	heap.Push(&w.timers, added)
	return added
}

func (w *World) removeTimer(removed *timer) {
	if removed != nil && removed.index >= 0 {
		heap.Remove(&w.timers, removed.index)
	}
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	added := value.(*timer)
	added.index = len(*h)
	*h = append(*h, added)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	last.index = -1
	return last
}
