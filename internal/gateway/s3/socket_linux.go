package s3

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getTCPInfo runs for every put. It uses a raw system call for the reason that package rawsocket does. After an error,
// which only a closed descriptor has, the result is zero.
func getTCPInfo(descriptor int) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

func getSocketState(descriptor int) socketState {
	switch info := getTCPInfo(descriptor); {
	case info.State != unix.BPF_TCP_ESTABLISHED:
		return socketClosed
	case info.Unacked > 0 || info.Notsent_bytes > 0:
		return socketUnacknowledged
	default:
		return socketAcknowledged
	}
}

// getOutputState also describes a socket that has received a FIN. A peer that closes with unread input sends a reset instead.
func getOutputState(descriptor int) (isReset, isAcknowledged bool) {
	info := getTCPInfo(descriptor)
	return info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT, info.Unacked == 0 && info.Notsent_bytes == 0
}

// maxKernelTick is the longest unit in which Linux counts the times of a connection.
const maxKernelTick = 10 * time.Millisecond

// getTickLag returns the time since the kernel last advanced its tick count, with which it also advances the coarse
// clock. That takes longer than a tick when a virtual machine's host stalls the processor that keeps the count.
func getTickLag() time.Duration {
	var coarse, precise unix.Timespec
	_, _ = unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &coarse), unix.ClockGettime(unix.CLOCK_MONOTONIC, &precise) // Both clocks always exist.
	return time.Duration(precise.Nano() - coarse.Nano())
}

// getTimeSinceSend returns at least the age of the last output, or that of a connection that has sent nothing yet.
func getTimeSinceSend(descriptor int) time.Duration {
	return getTickLag() + time.Duration(getTCPInfo(descriptor).Last_data_sent)*time.Millisecond + maxKernelTick
}

// getTimeSinceReceive returns the age of the last input, to within maxKernelTick.
func getTimeSinceReceive(descriptor int) time.Duration {
	return getTickLag() + time.Duration(getTCPInfo(descriptor).Last_data_recv)*time.Millisecond
}

// getDeliveredSize returns the bytes that the peer has acknowledged.
func getDeliveredSize(descriptor int) uint64 {
	return getTCPInfo(descriptor).Bytes_acked
}
