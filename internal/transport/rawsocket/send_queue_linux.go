package rawsocket

import "golang.org/x/sys/unix"

// GetSendQueueSize returns the bytes that a socket has taken, and its peer has not acknowledged.
func GetSendQueueSize(descriptor uintptr) (int, error) {
	return unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
}
