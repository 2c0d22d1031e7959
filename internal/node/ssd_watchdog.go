package node

import (
	"fmt"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/journal"
	"stripeseal/internal/sched"
)

// probeTimeout leaves time for the response within the timeout of a status request.
const probeTimeout = time.Second

// watchSSD makes a node with a hung SSD silent in its groups and towards the control group. The
// cluster then treats it like a node that is cut off, and it returns like one.
func (n *Node) watchSSD() error {
	file, err := journal.OpenProbeFile(n.config.SSD)
	if err != nil {
		return fmt.Errorf("open the SSD for probes: %w", err)
	}
	n.ssdWatchdog = device.StartWatchdog(device.WatchdogConfig{Scheduler: n.config.Scheduler, File: file, OnChange: func(isHung bool) {
		n.Host.SetSuspended(isHung)
		n.Agent.SetSuspended(isHung)
		if isHung {
			n.config.Logger.Error("the SSD is hung, so the node is out of service", "error", device.ErrHung)
		} else {
			n.config.Logger.Info("the SSD has resumed")
		}
	}})
	return nil
}

// IsSSDHung does not block.
func (n *Node) IsSSDHung() bool { return n.ssdWatchdog.IsHung() }

// findUnresponsiveDevices probes all devices in service, and names those that fail or are overdue.
func (n *Node) findUnresponsiveDevices() (names []string) {
	var isSSDResponsive bool
	sched.RunParallel(n.config.Scheduler, 2, func(index int) {
		if index == 0 {
			isSSDResponsive = n.ssdWatchdog.Verify(probeTimeout)
		} else {
			names = n.Chunks.FindUnresponsiveDisks(probeTimeout)
		}
	})
	if !isSSDResponsive {
		names = append(names, "the SSD")
	}
	return names
}
