// Package rawsocket reads and writes non-blocking sockets without notifying the Go scheduler.
//
// The net package treats every read and write as a call that may block. The runtime then wakes its
// monitor thread, which polls every 20 us and hands the processor of a call in progress to another
// thread. A non-blocking socket never sleeps in the kernel, so those context switches gain nothing.
// See journal/decisions/read-path.md.
package rawsocket

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"stripeseal/internal/base/sched"
)

// MaxPartCount is the limit of SendParts.
const MaxPartCount = 1024

// ProgressSize is the bytes in one direction that count as progress, which a trickle is not.
const ProgressSize = 32 << 10

// Conn is a TCP connection whose Read and Write use this package's system calls. Deadlines apply as
// usual. It allows one Read and one Write at a time.
type Conn struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
	// tryWrite is attemptWrite for Control.
	tryWrite func(descriptor uintptr)
	acks     ACKDelayer
}

// transfer holds the arguments and results of a call, so that its closure is allocated only once.
type transfer struct {
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	size    int
	err     error
	// recentSize is the bytes transferred since progressAt.
	recentSize int
	progressAt atomic.Int64
}

// NewConn wraps tcp.
func NewConn(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	c := &Conn{Conn: tcp, raw: raw}
	c.read.attempt, c.write.attempt = c.attemptRead, c.attemptWrite
	c.tryWrite = func(descriptor uintptr) { c.attemptWrite(descriptor) }
	return c, err
}

// Control calls use with the socket's descriptor.
func (c *Conn) Control(use func(descriptor uintptr)) error { return c.raw.Control(use) }

// GetLastProgress returns when, by sched.Real, the connection last completed a further 32 KiB in
// either direction. It may be called during a Read or a Write.
func (c *Conn) GetLastProgress() time.Duration {
	return time.Duration(max(c.read.progressAt.Load(), c.write.progressAt.Load()))
}

// CloseWrite shuts down the sending direction.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.read.buffer = buffer
	size, err := c.finishTransfer("read", &c.read, c.raw.Read(c.read.attempt))
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

// TryWrite writes the prefix of buffer that needs no waiting. It ignores the deadline.
func (c *Conn) TryWrite(buffer []byte) (int, error) {
	c.write.buffer = buffer
	return c.finishTransfer("write", &c.write, c.raw.Control(c.tryWrite))
}

// Write implements net.Conn.
func (c *Conn) Write(buffer []byte) (int, error) {
	c.write.buffer = buffer
	err := c.raw.Write(c.write.attempt)
	return c.finishTransfer("write", &c.write, err)
}

func (c *Conn) attemptRead(descriptor uintptr) bool {
	for {
		if size, errno := Receive(descriptor, c.read.buffer); errno != syscall.EINTR {
			return c.read.recordAttempt(size, errno)
		}
	}
}

func (c *Conn) attemptWrite(descriptor uintptr) bool {
	c.acks.PrepareWrite(descriptor)
	for t := &c.write; t.size < len(t.buffer) && t.err == nil; {
		if !t.recordAttempt(Send(descriptor, t.buffer[t.size:])) {
			return false
		}
	}
	return true
}

// recordAttempt returns false if the caller must wait until the socket is ready.
func (t *transfer) recordAttempt(size int, errno syscall.Errno) bool {
	t.recentSize += size
	if t.recentSize >= ProgressSize {
		t.recentSize = 0
		t.progressAt.Store(int64(sched.Real{}.Now()))
	}
	if t.size += size; errno != 0 && errno != syscall.EAGAIN && errno != syscall.EINTR {
		t.err = errno
	}
	return errno != syscall.EAGAIN
}

func (c *Conn) finishTransfer(operation string, t *transfer, waitError error) (int, error) {
	size, err := t.size, t.err
	t.buffer, t.size, t.err = nil, 0, nil
	if err != nil {
		return size, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, err)}
	}
	return size, waitError
}
