package s3

import "golang.org/x/sys/unix"

func getSocketState(descriptor int) socketState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil || info.State != unix.BPF_TCP_ESTABLISHED:
		return socketClosed
	case info.Unacked > 0 || info.Notsent_bytes > 0:
		return socketUnacknowledged
	default:
		return socketAcknowledged
	}
}
