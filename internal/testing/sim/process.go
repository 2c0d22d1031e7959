package sim

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"stripeseal/internal/base/sched"
)

var wallClockOrigin = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is a set of tasks that are paused and killed together. It implements sched.Scheduler.
type Process struct {
	// WallClockOffset is added to the result of WallTime.
	WallClockOffset time.Duration

	world     *World
	clock     monotonicClock
	tasks     []*task
	idleTasks []*task
	suspended []*task
	isPaused  bool
	isKilled  bool
}

// task is a coroutine. It is reused for another function once its function has returned.
type task struct {
	id       uint64
	process  *Process
	function func()
	resume   func() (struct{}, bool)
	stop     func()
	yield    func(struct{}) bool
}

// killedPanic is the panic value that unwinds the tasks of a killed process.
type killedPanic struct{}

// NewProcess returns a process without tasks.
func (w *World) NewProcess() *Process {
	process := &Process{world: w, clock: monotonicClock{rate: 1}}
	w.processes = append(w.processes, process)
	return process
}

// Go implements sched.Scheduler.
func (p *Process) Go(function func()) {
	if p.isKilled {
		return
	}
	var started *task
	if last := len(p.idleTasks) - 1; last >= 0 {
		started, p.idleTasks = p.idleTasks[last], p.idleTasks[:last]
	} else {
		started = &task{id: uint64(len(p.tasks)), process: p}
		started.resume, started.stop = iter.Pull(started.run)
		p.tasks = append(p.tasks, started)
	}
	started.function = function
	p.world.runnable = append(p.world.runnable, started)
}

func (t *task) run(yield func(struct{}) bool) {
	defer func() {
		if value := recover(); value != nil && value != (killedPanic{}) {
			panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
		}
	}()
	t.yield = yield
	for {
		t.function()
		t.function = nil
		t.process.idleTasks = append(t.process.idleTasks, t)
		if !yield(struct{}{}) {
			return
		}
	}
}

// Kill ends every task of the process. A task that kills its own process does not return.
func (p *Process) Kill() {
	p.isKilled = true
	if current := p.world.current; current != nil && current.process == p {
		panic(killedPanic{})
	}
	p.unwindTasks()
}

func (p *Process) unwindTasks() {
	tasks, previous := p.tasks, p.world.current
	p.tasks, p.idleTasks, p.suspended = nil, nil, nil
	for _, unwound := range tasks {
		p.world.current = unwound
		unwound.stop()
	}
	p.world.current = previous
}

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled }

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// Pause stops running the tasks of the process. Its clocks continue.
func (p *Process) Pause() { p.isPaused = true }

// Resume reverses Pause and PauseWithClock.
func (p *Process) Resume() {
	p.setClockStopped(false)
	p.isPaused = false
	p.world.runnable = append(p.world.runnable, p.suspended...)
	p.suspended = nil
}

// WallTime implements sched.Scheduler.
func (p *Process) WallTime() time.Time { return wallClockOrigin.Add(p.world.now + p.WallClockOffset) }

// Random implements sched.Scheduler.
func (p *Process) Random() uint64 { return p.world.Rand.Uint64() }

// NewSignal implements sched.Scheduler. A task of any process may wait on the signal.
func (p *Process) NewSignal() sched.Signal { return &signal{world: p.world} }

type signal struct {
	world     *World
	isPending bool
	waiter    *task
}

func (s *signal) Notify() {
	s.isPending = true
	s.wakeWaiter()
}

func (s *signal) wakeWaiter() {
	if s.waiter != nil {
		s.world.runnable = append(s.world.runnable, s.waiter)
		s.waiter = nil
	}
}

func (s *signal) Wait(ctx context.Context, timeout time.Duration) bool {
	current := s.world.current
	if current.process.isKilled {
		panic(killedPanic{})
	}
	if !s.isPending && ctx.Err() == nil {
		if s.waiter != nil {
			panic("sim: a Signal has two waiters")
		}
		s.waiter = current
		var expiry *timer
		if timeout != sched.Forever {
			current.process.startTimer(&expiry, current.process.Now()+timeout, s.wakeWaiter)
		}
		isAlive := current.yield(struct{}{})
		s.world.removeTimer(expiry)
		if !isAlive {
			s.waiter = nil
			panic(killedPanic{})
		}
	}
	wasPending := s.isPending
	s.isPending = false
	return wasPending
}
