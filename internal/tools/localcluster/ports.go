package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

// reservedBlockSize is the number of TCP ports that one UDP socket reserves.
const reservedBlockSize = 8

// reservations keeps the sockets of reservePorts open until the process ends.
var reservations sync.Map

// reservePorts keeps concurrent calls of FindFreePorts, also those of other processes, from choosing
// ports that a node has not bound yet. It binds the UDP port at the start of each block.
func reservePorts(firstPort, count int) bool {
	var sockets []net.PacketConn
	for port := firstPort - firstPort%reservedBlockSize; port < firstPort+count; port += reservedBlockSize {
		socket, err := net.ListenPacket("udp", formatAddress(port))
		if err != nil {
			for _, bound := range sockets {
				bound.Close()
			}
			return false
		}
		sockets = append(sockets, socket)
	}
	reservations.Store(firstPort, sockets)
	return true
}

// probePort binds a loopback TCP port without listening, so that a concurrent bind of it succeeds.
// ForkLock keeps a starting child process from inheriting the socket.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Close(socket) }()
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

func checkPorts(firstPort, count int) error {
	for port := firstPort; port < firstPort+count; port++ {
		if err := probePort(port); err != nil {
			return fmt.Errorf("ports %d to %d, which follow from --base-port, must be free: bind %s: %w", firstPort, firstPort+count-1, formatAddress(port), err)
		}
	}
	return nil
}

// FindFreePorts returns the first of count free ports. They are below the ephemeral range, so no
// outgoing connection takes the port of a stopped node.
func FindFreePorts(count int) (int, error) {
	const firstPort, endPort, attemptCount = 10000, 20000, 100
	for range attemptCount {
		if port := firstPort + rand.IntN(endPort-firstPort-count); checkPorts(port, count) == nil && reservePorts(port, count) {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports in %d to %d; pass --base-port", count, firstPort, endPort)
}
