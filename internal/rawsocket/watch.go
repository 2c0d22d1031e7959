package rawsocket

import "syscall"

// ErrDrained is the result of a Read during Watch that would have to wait. A TLS session on top of
// the connection resumes after it.
const ErrDrained = syscall.EAGAIN

type watch struct {
	isActive   bool
	descriptor uintptr
	// isDrained means that a read since the last readiness event was short.
	isDrained bool
}

// Watch calls consume now and whenever bytes arrive, until it returns true or the read deadline
// passes. consume may return false only after Read has returned ErrDrained. Close waits for it.
//
// Unlike a loop of Read calls, this makes no system call that only returns EAGAIN. In exchange, an
// end of stream that arrives together with the last bytes is noticed only at the next event.
func (c *Conn) Watch(consume func() (isDone bool)) error {
	defer func() { c.watch = watch{} }()
	return c.raw.Read(func(descriptor uintptr) bool {
		c.watch = watch{isActive: true, descriptor: descriptor}
		return consume()
	})
}

func (c *Conn) readWatched() error {
	if c.watch.isDrained || !c.attemptRead(c.watch.descriptor) {
		return ErrDrained
	}
	c.watch.isDrained = c.read.size > 0 && c.read.size < len(c.read.buffer)
	return nil
}
