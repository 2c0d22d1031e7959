package recovery

import (
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
)

// SetAsideStates is the SSD states that earlier starts of a node have set aside. Its methods may block.
type SetAsideStates interface {
	List() ([]string, error)
	// OpenDisk returns the files of a state, for reading.
	OpenDisk(name string) (device.Disk, error)
	// ReadStore calls read with the index of a state, or returns why that does not open.
	ReadStore(name string, read func(store kv.Reader) error) error
}

type surveyRequest struct {
	// SetAsideShards is the shards that are also searched in set-aside state, which reads their whole indexes.
	SetAsideShards []clustermap.ShardID `json:"set_aside_shards,omitempty"`
	// ProbedAddresses is the nodes that do not answer the coordinator.
	ProbedAddresses []string `json:"probed_addresses,omitempty"`
}

// forceRequest goes to the node with the best copy of Group, which has its BootstrapNodes and its Recovery.
type forceRequest struct {
	Group      clustermap.Shard    `json:"group"`
	SetAside   string              `json:"set_aside,omitempty"`
	Recipients []clustermap.NodeID `json:"recipients"`
	// Checkpoint, if set, is the source. Addresses are the nodes that may have its chunks.
	Checkpoint *CheckpointSource `json:"checkpoint,omitempty"`
	Addresses  []string          `json:"addresses,omitempty"`
	// KeepsPayloads means that the node's outdated copy, which may be in SetAside, has payloads of the checkpoint's staged tiles.
	KeepsPayloads bool `json:"keeps_payloads,omitempty"`
}

// visitSetAside visits the states of this cluster whose names isSelected accepts, one call at a time.
func (s *Service) visitSetAside(isSelected func(name string) bool, visit func(state *replication.SetAsideState) error) error {
	acquireLock(s.setAsideLock)
	defer s.setAsideLock.Release(1)
	names, err := s.SetAsideStates.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !isSelected(name) {
			continue
		}
		state, err := s.openSetAside(name)
		if err != nil {
			s.Logger.Warn("a set-aside state is not usable", "name", name, "error", err)
			continue
		}
		err = visit(state)
		state.Journal.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) openSetAside(name string) (*replication.SetAsideState, error) {
	state := &replication.SetAsideState{Name: name, ReadStore: func(read func(kv.Reader) error) error { return s.SetAsideStates.ReadStore(name, read) }}
	var clusterID string
	// The journal is of use without the index, since every payload is verified when it is decoded.
	_ = state.ReadStore(func(store kv.Reader) (err error) {
		clusterID, err = control.ReadClusterID(store)
		return err
	})
	if clusterID != "" && clusterID != s.Identity.ClusterID {
		return nil, fmt.Errorf("it belongs to cluster %s", clusterID)
	}
	disk, err := s.SetAsideStates.OpenDisk(name)
	if err != nil {
		return nil, err
	}
	state.Journal, err = journal.OpenSalvage(s.Scheduler, disk)
	return state, err
}

func (s *Service) newInspector() state.Inspector {
	return state.Inspector{LegalHolds: s.Agent.GetMap().LegalHolds}
}

func selectAll[T any](T) bool { return true }

func (s *Service) handleSurvey(_ string, request surveyRequest) (nodeSurvey, error) {
	replicas, err := s.Host.SurveyReplicas(s.newInspector())
	answer := nodeSurvey{Incarnation: s.Identity.Incarnation, MapVersion: s.Agent.GetNewestVersion(), Replicas: replicas}
	for index, probe := range probeNodes(s.Scheduler, s.Transport, request.ProbedAddresses) {
		if probe.Incarnation != 0 {
			answer.ReachedAddresses = append(answer.ReachedAddresses, request.ProbedAddresses[index])
		}
	}
	for _, node := range s.Agent.GetMap().Nodes {
		if s.Agent.IsLeaseVoter(node.ID) && slices.Contains(request.ProbedAddresses, node.Address) {
			answer.ReachedAddresses = append(answer.ReachedAddresses, node.Address)
		}
	}
	if err != nil || len(request.SetAsideShards) == 0 {
		return answer, err
	}
	err = s.visitSetAside(selectAll, func(setAside *replication.SetAsideState) error {
		for _, shard := range request.SetAsideShards {
			if summary, isFound := s.Host.SurveySetAside(setAside, shard, s.newInspector()); isFound {
				answer.Replicas = append(answer.Replicas, summary)
			}
		}
		return nil
	})
	return answer, err
}

func (s *Service) handleSalvage(_ string, shards []clustermap.ShardID) (struct{}, error) {
	return struct{}{}, s.visitSetAside(selectAll, func(setAside *replication.SetAsideState) error {
		for _, shard := range shards {
			if err := s.Host.SalvagePayloads(setAside, shard, s.newInspector()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Service) handleForce(_ string, request forceRequest) (struct{}, error) {
	current, group := s.Agent.GetMap(), request.Group
	record := current.GetShard(group.ID)
	if record == nil || record.Recovery.Generation != group.Recovery.Generation ||
		slices.ContainsFunc(group.BootstrapNodes, func(bootstrapNode clustermap.NodeIncarnation) bool { return current.GetNode(bootstrapNode.Node) == nil }) {
		return struct{}{}, fmt.Errorf("the map of node %d does not have generation %d of shard %d", s.Identity.NodeID, group.Recovery.Generation, group.ID)
	}
	if err := s.forceGeneration(replication.GetBootstrapMap(current, group), &request); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.Host.SeedQuorum(group.ID, request.Recipients)
}

func (s *Service) forceGeneration(bootstrap *clustermap.Map, request *forceRequest) error {
	setAsideName := request.SetAside
	if request.Checkpoint != nil {
		return s.restoreShard(bootstrap, request)
	} else if setAsideName == "" {
		return s.Host.ForceGeneration(bootstrap, nil, s.newInspector())
	}
	forceErr := fmt.Errorf("%s no longer opens", setAsideName)
	listErr := s.visitSetAside(func(name string) bool { return name == setAsideName }, func(state *replication.SetAsideState) error {
		forceErr = s.Host.ForceGeneration(bootstrap, state, s.newInspector())
		return nil
	})
	return errors.Join(listErr, forceErr)
}
