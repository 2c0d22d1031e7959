package simcluster

import (
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/node"
	"stripeseal/internal/sim"
)

// CapacityFileName is the file on each capacity disk.
const CapacityFileName = "chunks"

// Machine is the disks and the current process of one node. Its disks may be replaced while it is
// not running.
type Machine struct {
	Address      string
	SSD          *device.MemoryDisk
	Store        *kv.Memory
	CapacityDisk *device.MemoryDisk
	Process      *sim.Process
	// Node is nil until the process serves.
	Node *node.Node
	// Failure is the last error that stopped the node.
	Failure error

	cluster *Cluster
}

// WipeSSD replaces the SSD with an empty one.
func (m *Machine) WipeSSD() { m.SSD, m.Store = device.NewMemoryDisk(), kv.NewMemory() }

// WipeCapacityDisk replaces the capacity disk with an empty one.
func (m *Machine) WipeCapacityDisk() { m.CapacityDisk = device.NewMemoryDisk() }

// IsRunning reports whether the machine has a process, which may be paused.
func (m *Machine) IsRunning() bool { return m.Process != nil && !m.Process.IsKilled() }

// Start starts a process, which handles its failures as node.Run does.
func (m *Machine) Start() {
	c := m.cluster
	process := c.World.NewProcess()
	m.Process, m.Node = process, nil
	endpoint := c.Network.Attach(process, m.Address, "")
	onFailure := func(err error) {
		m.Failure = err
		process.Pause()
		c.Main.Go(func() {
			if process.IsKilled() {
				return
			}
			c.newLogger(m.Address).Error("node failed", "error", err)
			if m.Kill(); node.RequiresWipe(err) {
				m.WipeSSD()
				m.Start()
			}
		})
	}
	config := node.Config{
		Scheduler: process, Logger: c.newLogger(m.Address), Location: control.Location{Address: m.Address}, Seeds: c.GetAddresses(),
		SSD: m.SSD.Attach(process), Store: m.Store.Attach(process), Server: endpoint, Transport: endpoint,
		CapacityDisks:   []chunkstore.DiskConfig{{Disk: m.CapacityDisk.Attach(process), FileName: CapacityFileName, Size: c.options.CapacitySize, MayFormat: true}},
		JournalCapacity: 128 << 20, JournalExtentSize: 1 << 20, CacheSize: 1 << 20, OnFailure: onFailure,
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	process.Go(func() {
		var err error
		if m.Node, err = node.Start(config); err != nil {
			onFailure(err)
		}
	})
}

// Kill cuts the machine's power.
func (m *Machine) Kill() {
	random := m.cluster.World.Rand
	m.Process.Kill()
	m.SSD.Crash(random)
	m.Store.Crash(random)
	m.CapacityDisk.Crash(random)
}

// Destroy cuts the machine's power and empties its disks.
func (m *Machine) Destroy() {
	m.Kill()
	m.WipeSSD()
	m.WipeCapacityDisk()
}
