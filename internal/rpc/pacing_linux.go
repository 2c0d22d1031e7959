package rpc

import "golang.org/x/sys/unix"

func setMaxPacingRate(descriptor, bytesPerSecond int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond) // A failure costs only latency.
}
