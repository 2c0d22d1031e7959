//go:build !linux || race

package rawsocket

import (
	"bytes"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// These are the ordinary system calls. The race detector needs them to see that a write precedes
// the read of its bytes.

// Receive reads from a non-blocking socket. It returns 0 bytes with an error, and at the end of the stream.
func Receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return convertResult(unix.Read(int(descriptor), buffer))
}

// Send writes a prefix of buffer to a non-blocking socket. It returns 0 bytes with an error.
func Send(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return convertResult(unix.Write(int(descriptor), buffer))
}

// SendParts is Send for the concatenation of at most MaxPartCount parts.
func SendParts(descriptor uintptr, parts [][]byte) (int, syscall.Errno) {
	// Writev tells the race detector of its reads only after it returns. By then another process may have
	// answered, and the caller's rightful reuse of a part would be reported.
	return Send(descriptor, bytes.Join(parts, nil))
}

func convertResult(size int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(size, 0), errno
}
