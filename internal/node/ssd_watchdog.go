package node

import (
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

// probeTimeout leaves time for the response within the timeout of a status request.
const probeTimeout = time.Second

// watchSSD makes a node with a hung SSD unresponsive in its groups and towards the control group. The
// cluster then treats it like a node that is cut off, and it returns like one.
func (n *Node) watchSSD() error {
	file, err := journal.OpenProbeFile(n.config.SSD)
	if err != nil {
		return fmt.Errorf("open the SSD for probes: %w", err)
	}
	// updateSuspension reads ssdWatchdog.
	n.suspensionMutex.Lock()
	defer n.suspensionMutex.Unlock()
	n.ssdWatchdog = device.StartWatchdog(device.WatchdogConfig{
		Scheduler: n.config.Scheduler, File: file,
		RunProbe: func(probe func() error) error { return errors.Join(n.checkSSDFileReplacement(), probe()) },
		OnChange: func(isHung bool) {
			n.updateSuspension()
			if isHung {
				n.config.Logger.Error("the SSD is hung, so the node is out of service", "error", device.ErrHung)
			} else {
				n.config.Logger.Info("the SSD has resumed")
			}
		},
	})
	return nil
}

// checkSSDFileReplacement suspends the node while its next start would not find what it acknowledges. The node
// keeps running, because its exit would destroy a deleted file. An unknown result changes nothing.
func (n *Node) checkSSDFileReplacement() error {
	if n.config.checkSSDPaths == nil {
		return nil
	}
	err := n.config.checkSSDPaths()
	if errors.Is(err, device.ErrFileReplaced) && n.ssdFileReplacement.Swap(&err) == nil {
		n.updateSuspension()
		n.config.Logger.Error("the SSD state is not at its path, so the node is out of service", "error", err)
	} else if err == nil && n.ssdFileReplacement.Swap(nil) != nil {
		n.updateSuspension()
		n.config.Logger.Info("the SSD state is at its path again")
	}
	return err
}

func (n *Node) updateSuspension() {
	n.suspensionMutex.Lock()
	defer n.suspensionMutex.Unlock()
	isSuspended := n.IsSSDHung()
	n.Host.SetSuspended(isSuspended)
	n.Agent.SetSuspended(isSuspended)
}

// getSSDFailure returns the reason why the node is suspended, or nil. It does not block.
func (n *Node) getSSDFailure() error {
	if n.ssdWatchdog.IsHung() {
		return device.ErrHung
	}
	if err := n.ssdFileReplacement.Load(); err != nil {
		return *err
	}
	return nil
}

// IsSSDHung also reports replaced state, which has the same effects. It does not block.
func (n *Node) IsSSDHung() bool { return n.getSSDFailure() != nil }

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
