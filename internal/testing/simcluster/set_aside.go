package simcluster

import (
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/sim"
)

// SSDState is the content of an SSD.
type SSDState struct {
	SSD   *device.MemoryDisk
	Store *kv.Memory
}

// SetAsideStates is the earlier states of an SSD, by name.
type SetAsideStates map[string]SSDState

// attachedSetAsideStates implements node.SetAsideStates.
type attachedSetAsideStates struct {
	SetAsideStates
	process *sim.Process
}

// List implements node.SetAsideStates.
func (s SetAsideStates) List() ([]string, error) { return slices.Sorted(maps.Keys(s)), nil }

// OpenDisk implements node.SetAsideStates.
func (s attachedSetAsideStates) OpenDisk(name string) (device.Disk, error) {
	return s.SetAsideStates[name].SSD.Attach(s.process), nil
}

// ReadStore implements node.SetAsideStates.
func (s attachedSetAsideStates) ReadStore(name string, read func(kv.Reader) error) error {
	return read(s.SetAsideStates[name].Store.Attach(s.process))
}

// Remove implements node.SetAsideStates.
func (s SetAsideStates) Remove(name string) error {
	delete(s, name)
	return nil
}

func (m *Machine) setAsideState() {
	states := m.SetAside
	states[fmt.Sprintf("set-aside-%v", m.cluster.World.Now())] = SSDState{SSD: m.SSD, Store: m.Store}
	m.WipeSSD()
	m.SetAside = states
}
