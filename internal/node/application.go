package node

import (
	"maps"
	"slices"
	"sync"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/kv"
)

// application routes each Raft group to the control group or to the shard service. It also tracks
// the groups that the node leads, because shard.Service.GetReports visits every segment and is too
// slow for a heartbeat.
type application struct {
	agent  *control.Agent
	shards *shard.Service

	mutex   sync.Mutex
	leaders map[clustermap.ShardID]leadership
}

type leadership struct {
	replica replication.Replica
	term    uint64
}

func (a *application) GetSpans(group clustermap.Shard) []kv.Span {
	if group.ID == clustermap.ControlShard {
		return []kv.Span{control.StateSpan}
	}
	return a.shards.GetSpans(group)
}

func (a *application) NewStateMachine(group clustermap.Shard, replica replication.Replica) replication.StateMachine {
	machine := &trackedMachine{application: a, id: group.ID, replica: replica}
	if group.ID == clustermap.ControlShard {
		machine.StateMachine = a.agent.NewStateMachine(replica)
	} else {
		machine.StateMachine = a.shards.NewStateMachine(group, replica)
	}
	return machine
}

func (a *application) getGroupReports() (reports []control.GroupReport) {
	a.mutex.Lock()
	leaders := maps.Clone(a.leaders)
	a.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(leaders)) {
		report := control.NewGroupReport(id, leaders[id].term, leaders[id].replica)
		report.CompletedRebalance = a.shards.GetCompletedRebalance(id)
		report.LoadTotal = a.shards.GetLoadTotal(id)
		reports = append(reports, report)
	}
	return reports
}

type trackedMachine struct {
	replication.StateMachine
	application *application
	id          clustermap.ShardID
	replica     replication.Replica
}

func (m *trackedMachine) StartLeading(term, appliedIndex uint64) {
	m.StateMachine.StartLeading(term, appliedIndex)
	m.application.agent.StartPeerMapFetch(m.id, func() uint64 { return m.application.shards.GetMinMapVersion(m.id) })
	m.application.mutex.Lock()
	defer m.application.mutex.Unlock()
	m.application.leaders[m.id] = leadership{replica: m.replica, term: term}
}

func (m *trackedMachine) StopLeading() {
	m.StateMachine.StopLeading()
	m.application.mutex.Lock()
	defer m.application.mutex.Unlock()
	delete(m.application.leaders, m.id)
}
