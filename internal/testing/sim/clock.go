package sim

import (
	"math"
	"time"
)

// monotonicClock shows reading at the World's time setAt, and advances at rate from then on.
type monotonicClock struct {
	reading, setAt time.Duration
	rate           float64
	isStopped      bool
	// slewShare is the part of the clock's advance that a time daemon causes. slewed is that part of reading.
	slewShare float64
	slewed    time.Duration
}

// Now implements sched.Scheduler. It is the World's time, unless a method of this file has changed the clock.
func (p *Process) Now() time.Duration {
	if p.clock.isStopped {
		return p.clock.reading
	}
	return p.clock.reading + time.Duration(float64(p.world.now-p.clock.setAt)*p.clock.rate)
}

// RawNow implements sched.Scheduler.
func (p *Process) RawNow() time.Duration {
	return p.Now() - p.clock.slewed - time.Duration(float64(p.Now()-p.clock.reading)*p.clock.slewShare)
}

// SetUptime sets the monotonic clock. It must precede the first task of the process.
func (p *Process) SetUptime(uptime time.Duration) {
	p.clock.slewed = p.Now() - p.RawNow()
	p.clock.reading, p.clock.setAt = uptime, p.world.now
}

// SetClockRate makes the monotonic clock advance rate times as fast as the World's time. rate is positive.
func (p *Process) SetClockRate(rate float64) {
	p.SetUptime(p.Now())
	p.clock.rate, p.clock.slewShare = rate, 0
}

// SlewClock is SetClockRate by a time daemon, which does not change the rate of RawNow.
func (p *Process) SlewClock(rate float64) {
	p.SetClockRate(rate)
	p.clock.slewShare = 1 - 1/rate
}

// PauseWithClock is Pause for a virtual machine: the monotonic clock and the timers stop too, until Resume.
func (p *Process) PauseWithClock() {
	p.Pause()
	p.setClockStopped(true)
}

func (p *Process) setClockStopped(isStopped bool) {
	p.SetUptime(p.Now())
	p.clock.isStopped = isStopped
}

// startTimer calls callback once the monotonic clock has reached deadline. It keeps the pending timer in *pending.
func (p *Process) startTimer(pending **timer, deadline time.Duration, callback func()) {
	*pending = p.world.addTimer(time.Duration(math.Ceil(float64(deadline-p.Now())/p.clock.rate)), func() {
		switch {
		case p.Now() >= deadline:
			callback()
		case p.clock.isStopped:
			const pollInterval = 10 * time.Millisecond
			*pending = p.world.addTimer(pollInterval, func() { p.startTimer(pending, deadline, callback) })
		default:
			p.startTimer(pending, deadline, callback)
		}
	})
}
