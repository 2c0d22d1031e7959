package s3

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isPeerOpen reports whether a TCP socket has received neither a FIN nor a reset.
func isPeerOpen(descriptor int) bool {
	events := [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if eventCount, err := unix.Poll(events[:], 0); !errors.Is(err, unix.EINTR) {
			return err == nil && eventCount == 0
		}
	}
}
