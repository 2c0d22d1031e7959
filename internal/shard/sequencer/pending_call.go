package sequencer

import (
	"cmp"
	"context"

	"stripeseal/internal/base/sched"
)

// PendingCall is a request of one task, whose result other tasks wait for.
type PendingCall struct {
	done sched.Event
	err  error
}

// Finish sets the result, once.
func (c *PendingCall) Finish(err error) {
	c.err = err
	c.done.Set()
}

// WaitForResult returns the argument of Finish.
func (c *PendingCall) WaitForResult(scheduler sched.Scheduler) error {
	c.done.Wait(context.Background(), scheduler, sched.Forever)
	return c.err
}

// VisitInParallel calls visit for all elements, at most limit at a time. It returns the error of the
// first element that has one.
func VisitInParallel[T any](scheduler sched.Scheduler, elements []T, limit int, visit func(T) error) error {
	failures := make([]error, len(elements))
	sched.RunLimited(scheduler, len(elements), limit, func(index int) { failures[index] = visit(elements[index]) })
	return cmp.Or(failures...)
}
