package rawsocket

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// RemoveUnsentLimit overrides the machine's tcp_notsent_lowat, with which a Write can block although the send
// buffer has space. It must precede WaitForSendSpace.
func (c *Conn) RemoveUnsentLimit() error {
	var callError error
	err := c.Control(func(descriptor uintptr) {
		callError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32)
	})
	return errors.Join(err, callError)
}

// WaitForSendSpace waits until the socket is writable, and returns a size that Linux then accepts in one Write
// without blocking: a writable socket has a third of its buffer free. It counts as a Write.
func (c *Conn) WaitForSendSpace() (int, error) {
	var bufferSize int
	var callError error
	err := c.raw.Write(func(descriptor uintptr) (isDone bool) {
		readyCount := 0
		for callError = unix.EINTR; errors.Is(callError, unix.EINTR); {
			readyCount, callError = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		}
		if readyCount > 0 {
			bufferSize, callError = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF)
		}
		return readyCount > 0 || callError != nil
	})
	return bufferSize / 6, errors.Join(err, callError)
}
