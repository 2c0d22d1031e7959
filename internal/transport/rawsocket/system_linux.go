//go:build !race

package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads from a non-blocking socket. It returns 0 bytes with an error, and at the end of the stream.
func Receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return max(int(size), 0), errno
}

// Send writes a prefix of buffer to a non-blocking socket. It returns 0 bytes with an error.
func Send(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(size), 0), errno
}

// SendParts is Send for the concatenation of at most MaxPartCount parts.
func SendParts(descriptor uintptr, parts [][]byte) (int, syscall.Errno) {
	const stackVectorCount = 32
	if len(parts) == 1 {
		return Send(descriptor, parts[0])
	}
	vectors := make([]unix.Iovec, 0, stackVectorCount)
	if len(parts) > stackVectorCount {
		vectors = make([]unix.Iovec, 0, len(parts))
	}
	vectors = vectors[:len(parts)]
	for index, part := range parts {
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(len(part))
	}
	message := unix.Msghdr{Iov: unsafe.SliceData(vectors)}
	message.SetIovlen(len(vectors))
	size, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	return max(int(size), 0), errno
}
