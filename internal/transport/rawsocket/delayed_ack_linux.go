package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func delayACKs(descriptor uintptr) {
	var isQuick int32
	// This fails only for a socket whose write fails too.
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}
