package rawsocket

import "golang.org/x/sys/unix"

// reservedDescriptorCount covers a node's default limits on connections and index tables. Each takes 8 bytes.
const reservedDescriptorCount = 1 << 14

// ReserveDescriptors grows the process's table of file descriptors once. Linux otherwise doubles it on
// demand, and each time stops every accept, dial and open for an RCU grace period of tens of
// milliseconds. The delayed requests then open more connections. See journal/decisions/write-tail.md.
func ReserveDescriptors() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Fails only for invalid arguments.
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptorCount))-1)
	// A failure costs only latency.
	if err == nil {
		_ = unix.Close(descriptor)
	}
}
