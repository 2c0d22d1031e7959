package main

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// isObservablePipe reports whether waitUntilPipeIsRead can take output. Some shells and runtimes use a Unix socket as a pipe.
func isObservablePipe(output *os.File) bool {
	info, err := output.Stat()
	return err == nil && info.Mode()&fs.ModeNamedPipe != 0 || isUnixSocket(output)
}

func isUnixSocket(output *os.File) bool {
	domain, err := unix.GetsockoptInt(int(output.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && domain == unix.AF_UNIX
}

// waitUntilPipeIsRead returns once output has no unread bytes.
func waitUntilPipeIsRead(ctx context.Context, output *os.File) error {
	const pollMilliseconds = 10
	isSocket, request := isUnixSocket(output), uint(unix.TIOCINQ)
	if isSocket {
		request = unix.TIOCOUTQ
	}
	for polled := []unix.PollFd{{Fd: int32(output.Fd())}}; ctx.Err() == nil; {
		unreadSize, err := unix.IoctlGetInt(int(polled[0].Fd), request)
		if err == nil && isSocket {
			// The close of a socket discards its unread bytes, after it has set the error of its peer.
			_, err = unix.Poll(polled, 0)
		}
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case polled[0].Revents&unix.POLLERR != 0 && (isSocket || unreadSize > 0):
			return errors.New("the reader of the output has ended before it has read all changes")
		case err != nil || unreadSize == 0:
			return err
		}
		_, _ = unix.Poll(polled, pollMilliseconds) // An interrupted call is repeated.
	}
	return ctx.Err()
}
