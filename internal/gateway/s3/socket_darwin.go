package s3

import (
	"time"

	"golang.org/x/sys/unix"
)

// These are TCPS_ESTABLISHED and TCPS_CLOSE_WAIT of netinet/tcp_fsm.h.
const tcpEstablished, tcpCloseWait = 4, 5

func getSocketState(descriptor int) socketState {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	switch {
	case err != nil || info.State != tcpEstablished:
		return socketClosed
	case info.Snd_sbbytes > 0:
		return socketUnacknowledged
	default:
		return socketAcknowledged
	}
}

// getOutputState also describes a socket that has received a FIN.
func getOutputState(descriptor int) (isReset, isAcknowledged bool) {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return true, false
	}
	return info.State != tcpEstablished && info.State != tcpCloseWait, info.Snd_sbbytes == 0
}

// getTimeSinceSend returns 0, because macOS does not report it.
func getTimeSinceSend(int) time.Duration { return 0 }

// getTimeSinceReceive returns 0, because macOS does not report it.
func getTimeSinceReceive(int) time.Duration { return 0 }

// getDeliveredSize returns the bytes that have been transmitted.
func getDeliveredSize(descriptor int) uint64 {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return info.Txbytes
}
