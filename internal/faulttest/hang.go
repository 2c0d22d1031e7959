package faulttest

import (
	"slices"
	"syscall"

	"stripeseal/internal/device"
	"stripeseal/internal/status"
)

// hangDevices hangs one device of two nodes with signal, which needs volatile writes. Status must
// name both, and they must return to service without a restart.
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
	i.waitUntil("two hung devices", func(current *status.Status) bool { return countHung(current) == len(nodes) })
	i.waitDuringOutage()
	i.signalNodes(nodes, syscall.SIGCONT)
	i.waitUntil("no hung device", func(current *status.Status) bool { return countHung(current) == 0 })
	i.endFault()
}
