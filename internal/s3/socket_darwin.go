package s3

import "golang.org/x/sys/unix"

// tcpEstablished is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const tcpEstablished = 4

// isPeerOpen reports whether a TCP socket has received neither a FIN nor a reset.
func isPeerOpen(descriptor int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State == tcpEstablished
}
