package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

func checkPorts(firstPort, count int) error {
	for port := firstPort; port < firstPort+count; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("ports %d to %d, which follow from --base-port, must be free: %w", firstPort, firstPort+count-1, err)
		}
		listener.Close()
	}
	return nil
}

// FindFreePorts returns the first of count free ports. They are below the ephemeral range, so no
// outgoing connection takes the port of a stopped node.
func FindFreePorts(count int) (int, error) {
	const firstPort, endPort, attemptCount = 10000, 20000, 100
	for range attemptCount {
		if port := firstPort + rand.IntN(endPort-firstPort-count); checkPorts(port, count) == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports in %d to %d; pass --base-port", count, firstPort, endPort)
}
