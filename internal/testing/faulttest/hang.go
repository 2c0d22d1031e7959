package faulttest

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

// hangDevices hangs one device of two nodes with signal, which needs volatile writes. Status must
// name both within device.MaxHangDetectionTime, and they must return to service without a restart.
func (i *injector) hangDevices(signal syscall.Signal, kind status.DeviceKind) {
	nodes := i.chooseNodes(2)
	countHung := func(current *status.Status) (count int) {
		for _, node := range current.Nodes {
			if slices.ContainsFunc(node.Devices, func(drive status.Device) bool { return drive.Kind == kind && drive.Failure == device.ErrHung.Error() }) {
				count++
			}
		}
		return count
	}
	i.beginFault(nodes)
	i.signalNodes(nodes, signal)
	hungAt := time.Now()
	// A status is judged by the time of its request, which follows previousStatusAge.
	var previousStatusAge, unnamedAge time.Duration
	i.waitUntil("two hung devices", func(current *status.Status) bool {
		if countHung(current) == len(nodes) {
			return true
		}
		unnamedAge, previousStatusAge = previousStatusAge, time.Since(hungAt)
		return false
	})
	if i.err == nil && unnamedAge > device.MaxHangDetectionTime {
		i.err = fmt.Errorf("status did not name both hung devices after %v, expected at most %v", unnamedAge, device.MaxHangDetectionTime)
	}
	i.waitDuringOutage()
	i.signalNodes(nodes, syscall.SIGCONT)
	i.waitUntil("no hung device", func(current *status.Status) bool { return countHung(current) == 0 })
	i.endFault()
}
