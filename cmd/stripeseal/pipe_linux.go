package main

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// isObservablePipe reports whether waitUntilPipeIsRead can take output.
func isObservablePipe(output *os.File) bool {
	info, err := output.Stat()
	return err == nil && info.Mode()&fs.ModeNamedPipe != 0
}

// waitUntilPipeIsRead returns once output has no unread bytes.
func waitUntilPipeIsRead(ctx context.Context, output *os.File) error {
	const pollMilliseconds = 10
	for polled := []unix.PollFd{{Fd: int32(output.Fd())}}; ctx.Err() == nil; {
		if unreadSize, err := unix.IoctlGetInt(int(polled[0].Fd), unix.TIOCINQ); err != nil || unreadSize == 0 {
			return err
		} else if polled[0].Revents&unix.POLLERR != 0 {
			return errors.New("the reader of the output has ended before it has read all changes")
		}
		_, _ = unix.Poll(polled, pollMilliseconds) // An interrupted call is repeated.
	}
	return ctx.Err()
}
