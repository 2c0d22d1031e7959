package simcluster

import (
	"slices"
	"strconv"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/sim"
)

// CapacityFileName is the file on each capacity disk.
const CapacityFileName = "chunks"

// NodeSecret is that of all machines.
const NodeSecret = "secret of the simulated nodes"

// Machine is the disks and the current process of one node. Its disks may be replaced while it is
// not running, and its capacity disks also before a reload.
type Machine struct {
	Address       string
	SSD           *device.MemoryDisk
	Store         *kv.Memory
	CapacityDisks []*device.MemoryDisk
	// AttachedDisks has the capacity disks that the process may use. A replaced one stays until a reload succeeds.
	AttachedDisks []*device.MemoryDisk
	// IsFirstDiskDraining applies from the next start or reload.
	IsFirstDiskDraining bool
	// AreDisksUnmounted takes the capacity disks out of service, from the next start or reload.
	AreDisksUnmounted bool
	Process           *sim.Process
	// Node is nil until the process serves.
	Node *node.Node
	// Failure is the last error that stopped the node.
	Failure error
	// SetAside has the earlier states of the SSD.
	SetAside SetAsideStates

	ioErrorCount int
	cluster      *Cluster
}

// WipeSSD replaces the SSD with an empty one.
func (m *Machine) WipeSSD() {
	m.SSD, m.Store, m.SetAside, m.ioErrorCount = device.NewMemoryDisk(), kv.NewMemory(), SetAsideStates{}, 0
}

// WipeCapacityDisks replaces the capacity disks with empty ones.
func (m *Machine) WipeCapacityDisks() {
	m.CapacityDisks = nil
	for range m.cluster.options.CapacityDiskCount {
		m.CapacityDisks = append(m.CapacityDisks, device.NewMemoryDisk())
	}
}

// GetDisks returns the SSD and then the capacity disks.
func (m *Machine) GetDisks() []*device.MemoryDisk {
	return append([]*device.MemoryDisk{m.SSD}, m.CapacityDisks...)
}

// IsRunning reports whether the machine has a process, which may be paused.
func (m *Machine) IsRunning() bool { return m.Process != nil && !m.Process.IsKilled() }

// Start starts a process, which handles its failures as node.Run does.
func (m *Machine) Start() {
	c := m.cluster
	var wallClockOffset time.Duration
	if m.Process != nil {
		wallClockOffset = m.Process.WallClockOffset
	}
	process := c.World.NewProcess()
	process.SetUptime(0)
	m.Process, m.Node, process.WallClockOffset = process, nil, wallClockOffset
	config := m.buildConfig()
	config.OnFailure = func(err error) {
		m.Failure = err
		process.Pause()
		c.Main.Go(func() {
			if process.IsKilled() {
				return
			}
			config.Logger.Error("node failed", "error", err)
			m.Kill()
			c.options.Observer.ObserveFailure(m, err)
			if node.RequiresSetAside(err) {
				m.setAsideState()
				m.Start()
			} else if device.IsIOError(err) {
				m.ioErrorCount++
				m.Start()
			}
		})
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	process.Go(func() {
		err := node.CheckIOErrors(process, config.Transport, config.Seeds, m.ioErrorCount)
		if err == nil {
			m.Node, err = node.Start(config)
		}
		if err != nil {
			config.OnFailure(err)
		}
	})
}

func (m *Machine) buildConfig() node.Config {
	c := m.cluster
	if c.options.IsThrottled {
		m.SSD.SetThrottle(device.ThrottleSSD)
		for _, disk := range m.CapacityDisks {
			disk.SetThrottle(device.ThrottleHDD)
		}
	}
	endpoint := c.Network.Attach(m.Process, m.Address, "")
	config := node.Config{
		Scheduler: m.Process, Logger: c.NewLogger(m.Address), Location: control.Location{Address: m.Address}, Seeds: c.GetAddresses(),
		SSD: m.attachDisk(m.SSD, StepSSDWrite, StepSSDSync), Store: observedStore{m.Store.Attach(m.Process), m},
		SetAsideStates: attachedSetAsideStates{m.SetAside, m.Process}, Server: endpoint, Transport: observedTransport{endpoint, m},
		JournalCapacity: 128 << 20, JournalExtentSize: 1 << 20, CacheSize: 1 << 20,
		GetNodeSecret: func() string { return NodeSecret },
	}
	m.AttachedDisks = nil
	config.CapacityDisks = m.AttachCapacityDisks()
	return config
}

// AttachCapacityDisks returns the configuration of the capacity disks for the current process. A
// disk's path is its index.
func (m *Machine) AttachCapacityDisks() (disks []node.CapacityDisk) {
	for index, disk := range m.CapacityDisks {
		if !slices.Contains(m.AttachedDisks, disk) {
			m.AttachedDisks = append(m.AttachedDisks, disk)
		}
		disks = append(disks, node.CapacityDisk{DiskConfig: chunkstore.DiskConfig{
			Disk: m.attachDisk(disk, StepCapacityWrite, StepCapacitySync), FileName: CapacityFileName, Path: strconv.Itoa(index),
			Size: m.cluster.options.CapacitySize, MayFormat: true, IsDraining: index == 0 && m.IsFirstDiskDraining, IsOffline: m.AreDisksUnmounted,
		}})
	}
	return disks
}

// FindDiskOwner returns the node in the labels of the capacity disks, or 0. It blocks the cluster's main process.
func (m *Machine) FindDiskOwner() clustermap.NodeID {
	var configs []chunkstore.DiskConfig
	for _, disk := range m.CapacityDisks {
		configs = append(configs, chunkstore.DiskConfig{Disk: disk.Clone().Attach(m.cluster.Main), FileName: CapacityFileName})
	}
	_, id, _ := chunkstore.NewScanner(m.cluster.Main, configs).FindOwner()
	return id
}

// StartReload makes a node that serves apply CapacityDisks and IsFirstDiskDraining, in the background.
func (m *Machine) StartReload() {
	if running := m.Node; m.IsRunning() && running != nil {
		m.Process.Go(func() {
			// A real reload opens the paths when it runs. After a pause, these tasks run in any order.
			replaced := slices.DeleteFunc(slices.Clone(m.AttachedDisks), func(disk *device.MemoryDisk) bool { return slices.Contains(m.CapacityDisks, disk) })
			if err := running.SetCapacityDisks(m.AttachCapacityDisks()); err != nil {
				m.cluster.NewLogger(m.Address).Warn("the reload is refused", "error", err)
			} else {
				m.AttachedDisks = slices.DeleteFunc(m.AttachedDisks, func(disk *device.MemoryDisk) bool { return slices.Contains(replaced, disk) })
			}
			m.cluster.ChangeCount++
		})
	}
}

// KillProcess ends the process. Its unsynced writes stay readable, until a power loss.
func (m *Machine) KillProcess() {
	m.cluster.ChangeCount++
	m.Process.Kill()
	m.Store.Crash(m.cluster.World.Rand)
}

// Kill cuts the machine's power.
func (m *Machine) Kill() {
	m.KillProcess()
	m.SSD.EnableTornBlocks()
	for _, disk := range m.GetDisks() {
		disk.Crash(m.cluster.World.Rand)
	}
}

// Destroy cuts the machine's power and empties its disks.
func (m *Machine) Destroy() {
	m.Kill()
	m.WipeSSD()
	m.WipeCapacityDisks()
}
