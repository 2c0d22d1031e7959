package control

import (
	"encoding/json"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// ExportMap returns the whole map, with its secrets, for a checkpoint. stableContent differs between two maps only if
// a recovery needs the later one: it leaves out the time, the health of nodes and the placement of replicas.
func (a *Agent) ExportMap() (version uint64, content, stableContent []byte) {
	exported := a.state.Load().getDelta(0)
	content, _ = json.Marshal(exported) // A delta has no value that JSON lacks.
	version, exported.Version = exported.Version, 0
	exported.VerifiedTime.Time = time.Time{}
	for index, record := range exported.Nodes {
		kept := clustermap.Node{ID: record.ID, Address: record.Address, Rack: record.Rack, IsDraining: record.IsDraining, Incarnation: record.Incarnation}
		if record.State == clustermap.NodeRemoved {
			kept.State = record.State
		}
		exported.Nodes[index] = nodeRecord{Node: kept}
	}
	for index, record := range exported.Shards {
		exported.Shards[index] = shardRecord{Shard: clustermap.Shard{ID: record.ID, Range: record.Range, Parent: record.Parent, Recovery: record.Recovery}}
	}
	stableContent, _ = json.Marshal(exported)
	return version, content, stableContent
}

// GetMapConfirmationTime returns a scheduler time at which the map was current, or 0 if the control group has never answered.
func (a *Agent) GetMapConfirmationTime() time.Duration { return time.Duration(a.confirmedAt.Load()) }

// ImportedMap is an exported map of a cluster in which no node has a map any more.
type ImportedMap struct {
	current *state
	// Time is when it was exported.
	Time time.Time
}

// ImportMap reads the content of ExportMap. locations has the present addresses of nodes.
func ImportMap(content []byte, locations map[clustermap.NodeID]Location) (*ImportedMap, error) {
	var exported delta
	if err := json.Unmarshal(content, &exported); err != nil {
		return nil, fmt.Errorf("decode the cluster map: %w", err)
	}
	for index := range exported.Nodes {
		if location, isKnown := locations[exported.Nodes[index].ID]; isKnown {
			location.copyTo(&exported.Nodes[index].Node)
		}
	}
	current, err := new(state).apply(&exported)
	return &ImportedMap{current: current}, err
}

// ExportCachedMap is ExportMap for the map in the files of disk, which is a set-aside state. It returns ErrCorrupt if they are damaged.
func ExportCachedMap(disk device.Disk) (content []byte, err error) {
	cached, err := (&mapCache{disk: disk}).load()
	if err != nil {
		return nil, err
	}
	return json.Marshal(cached.getDelta(0))
}

// InstallMap installs an imported map, unless this node has that version already.
func (a *Agent) InstallMap(imported *ImportedMap) error {
	return a.install(imported.current.getDelta(0))
}

// GetMap returns the map as it was exported.
func (m *ImportedMap) GetMap() *clustermap.Map { return &m.current.Map }

// Force is Agent.ForceMap for a process that is not a node. The transport must have the node secret.
func (m *ImportedMap) Force(scheduler sched.Scheduler, transport rpc.Transport, change RecoveryChange) error {
	forced, err := planForcedMap(m.current, &change)
	if err != nil {
		return err
	}
	return sendForcedMap(scheduler, transport, forced, change.Admitted)
}
