package rawsocket

import (
	"errors"
	"os"
	"sync"
	"time"
)

// lazyDeadline moves the runtime's timer of one direction only to an earlier time, or once it has
// expired. An HTTP server extends its deadlines several times for each request.
type lazyDeadline struct {
	setTimer func(deadline time.Time) error

	mutex sync.Mutex
	// timer is not after current. The zero time means never.
	current, timer time.Time
}

func (d *lazyDeadline) set(deadline time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current = deadline; deadline.IsZero() || !d.timer.IsZero() && !deadline.Before(d.timer) {
		return nil
	}
	d.timer = deadline
	return d.setTimer(deadline)
}

// extendAfter reports whether err is the expiry of an earlier deadline, so that the caller must retry.
func (d *lazyDeadline) extendAfter(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current.Equal(d.timer) {
		return false
	}
	d.timer = d.current
	return d.setTimer(d.current) == nil
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.read.deadline.set(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.write.deadline.set(deadline) }
