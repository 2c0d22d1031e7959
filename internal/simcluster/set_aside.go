package simcluster

import (
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/device"
	"stripeseal/internal/kv"
)

// SSDState is the content of an SSD.
type SSDState struct {
	SSD   *device.MemoryDisk
	Store *kv.Memory
}

// SetAsideStates implements node.SetAsideStates.
type SetAsideStates map[string]SSDState

// List implements node.SetAsideStates.
func (s SetAsideStates) List() ([]string, error) { return slices.Sorted(maps.Keys(s)), nil }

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
