package localcluster

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"sync"
	"syscall"
	"testing"
)

// A child process holds its parent's sockets between fork and exec.
func TestCheckPortsLeavesPortsFreeWhileProcessesStart(t *testing.T) {
	const portCount, checkCount = 16, 2000
	firstPort, err := FindFreePorts(portCount)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		for ctx.Err() == nil {
			if err := exec.Command("true").Run(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for range checkCount {
		if err := checkPorts(firstPort, portCount); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCheckPortsFindsAListener(t *testing.T) {
	listener, err := net.Listen("tcp", formatAddress(0))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := checkPorts(listener.Addr().(*net.TCPAddr).Port, 1); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("got error %v, expected EADDRINUSE", err)
	}
}
