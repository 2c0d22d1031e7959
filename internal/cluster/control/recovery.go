package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A forced recovery first records its groups and revokes their absent members in the map. If the control
// group itself has no quorum, the newest map that any node has becomes the first of a new generation.
// Its Control.BootstrapNodes then create an empty group, whose first leader commits that map, as in a new cluster.

// RevokedIncarnation replaces the incarnation of a revoked node until it joins as an empty one. No SSD has it.
const RevokedIncarnation = 2

// RecoveryChange is what a forced recovery changes in the map.
type RecoveryChange struct {
	// Groups has the ID, the new Nodes and the Recovery of each group.
	Groups []clustermap.Shard `json:"groups"`
	// Revoked is the incarnations that may never take part again.
	Revoked []clustermap.NodeIncarnation `json:"fenced,omitempty"`
	// Admitted is the empty nodes that take the place of earlier incarnations without the control group.
	Admitted []clustermap.NodeIncarnation `json:"admitted,omitempty"`
	// RaisesLevel sets the feature level to RaisedLevel. The command of version 3 omits that, and means level 3.
	RaisesLevel bool             `json:"raises_level,omitempty"`
	RaisedLevel clustermap.Level `json:"raised_level,omitempty"`
	// ObjectCheck is the result of a search. It has no effect after a later recovery.
	ObjectCheck clustermap.ObjectCheck `json:"object_check,omitzero"`
}

func (r *nodeRecord) replaceIncarnation(incarnation uint64) {
	// An interrupted admission has left incarnation in the map already.
	if r.Incarnation != RevokedIncarnation && r.Incarnation != incarnation {
		r.RevokedIncarnations = append(slices.Clip(r.RevokedIncarnations), r.Incarnation)
	}
	r.Incarnation = incarnation
}

// planRecovery requires that a group's generation rises, unless the change marks it as reported. That excludes a
// concurrent recovery.
func planRecovery(current *state, change *RecoveryChange) (*delta, error) {
	changes := current.newDelta()
	if change.RaisesLevel {
		changes.setLevel(max(change.RaisedLevel, clustermap.Level3, current.Settings.GetLevel()))
	}
	if result := change.ObjectCheck; result.RecoveryVersion != 0 && result.RecoveryVersion == current.Settings.ObjectCheck.RecoveryVersion {
		if result.IncompleteCount == 0 {
			result = clustermap.ObjectCheck{}
		}
		changes.Settings.ObjectCheck, changes.changesSettings = result, true
	}
	for _, record := range current.nodeRecords {
		admittedIndex := slices.IndexFunc(change.Admitted, func(node clustermap.NodeIncarnation) bool { return node.Node == record.ID })
		switch {
		case admittedIndex >= 0:
			record.replaceIncarnation(change.Admitted[admittedIndex].Incarnation)
			record.State, record.StorageEpoch = clustermap.NodeUp, 0
			changes.setNode(record)
		case slices.Contains(change.Revoked, clustermap.NodeIncarnation{Node: record.ID, Incarnation: record.Incarnation}):
			record.replaceIncarnation(RevokedIncarnation)
			if record.State == clustermap.NodeUp {
				record.State = clustermap.NodeDown
			}
			changes.setNode(record)
		}
	}
	for _, group := range change.Groups {
		if int(group.ID) >= len(current.shardRecords) {
			return nil, newInvalidError("the cluster has no shard with ID %d", group.ID)
		}
		record := current.shardRecords[group.ID]
		switch generation := record.Recovery.Generation; {
		case group.Recovery.IsReported && group.Recovery.Generation == generation:
			record.Recovery.IsReported = true
			if current.HasLevel(clustermap.Level3) {
				record.Recovery.ReportedAt = group.Recovery.ReportedAt
			}
		case !group.Recovery.IsReported && group.Recovery.Generation > generation:
			record.Nodes, record.BootstrapNodes, record.Recovery = group.Nodes, group.BootstrapNodes, group.Recovery
			if group.ID != clustermap.ControlShard && changes.Settings.GetLevel() >= clustermap.Level4 {
				changes.Settings.ObjectCheck = clustermap.ObjectCheck{RecoveryVersion: changes.Version}
			}
		default:
			return nil, newInvalidError("another recovery has given group %d generation %d", group.ID, generation)
		}
		changes.setShard(record)
	}
	return changes, nil
}

// planForcedMap returns the whole map after change, which recovers the control group. Every record has
// the first version of the new generation, so that any delta from an earlier generation is complete.
func planForcedMap(current *state, change *RecoveryChange) (*delta, error) {
	changes, err := planRecovery(current, change)
	if err != nil {
		return nil, err
	}
	changed, err := current.apply(changes)
	if err != nil {
		return nil, err
	}
	forced := changed.newDelta()
	forced.From, forced.Version = 0, changed.Control.Recovery.Generation.GetStart()
	for _, record := range changed.nodeRecords {
		forced.setNode(record)
	}
	for _, record := range changed.shardRecords {
		forced.setShard(record)
	}
	forced.setAccess(changed.access)
	forced.setAllBucketPages(changed)
	return forced, nil
}

// CommitRecovery has the control group apply change. Once it returns, every reachable node has the change.
func (a *Agent) CommitRecovery(change RecoveryChange) error {
	request := leaderRequest{Recovery: &recoveryRequest{ID: newRequestID(a.config.Scheduler), RecoveryChange: change}}
	if _, failure := a.callLeader(request, 2*changeTimeout); failure != nil {
		return failure
	}
	return nil
}

type recoveryRequest struct {
	ID protocol.RequestID `json:"id"`
	RecoveryChange
}

// ForceMap applies change, which recovers the control group, to this node's map without a quorum. It
// sends the result to every node that is not revoked, and returns an error unless a quorum of the bootstrap nodes has it.
func (a *Agent) ForceMap(change RecoveryChange) error {
	forced, err := planForcedMap(a.state.Load(), &change)
	if err == nil {
		err = a.install(forced)
	}
	if err != nil {
		return err
	}
	return sendForcedMap(a.config.Scheduler, a.config.Transport, forced, change.Admitted)
}

func sendForcedMap(scheduler sched.Scheduler, transport rpc.Transport, forced *delta, admitted []clustermap.NodeIncarnation) error {
	failures := make([]error, len(forced.Nodes))
	sched.RunLimited(scheduler, len(forced.Nodes), bootstrapConcurrency, func(index int) {
		switch node := &forced.Nodes[index]; {
		case node.Incarnation == RevokedIncarnation || node.State == clustermap.NodeRemoved:
			failures[index] = errors.New("the node is fenced or removed")
		case slices.Contains(admitted, clustermap.NodeIncarnation{Node: node.ID, Incarnation: node.Incarnation}):
			_, failures[index] = rpc.CallJSON[struct{}](context.Background(), transport, node.Address, rpc.MethodAdmitNode, bootstrapTimeout, forced)
		default:
			_, failures[index] = rpc.CallJSON[uint64](context.Background(), transport, node.Address, rpc.MethodPushDelta, bootstrapTimeout, forced)
		}
	})
	var bootstrapNodeFailures []error
	for _, id := range forced.Shards[clustermap.ControlShard].Nodes {
		if err := failures[id-1]; err != nil {
			bootstrapNodeFailures = append(bootstrapNodeFailures, fmt.Errorf("send the map to node %d: %w", id, err))
		}
	}
	if clustermap.VoterCount-len(bootstrapNodeFailures) < clustermap.QuorumSize {
		return errors.Join(bootstrapNodeFailures...)
	}
	return nil
}

func (m *Membership) handleAdmission(_ string, forced *delta) (struct{}, error) {
	admitted, err := new(state).apply(forced)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, m.acceptMap(admitted, false)
}

// getNewestState returns the cached map, or that of the node's replica of the control group if it is newer.
func (a *Agent) getNewestState() *state {
	newest := a.state.Load()
	if member := a.group.Load(); member != nil && member.getState().Version > newest.Version {
		return member.getState()
	}
	return newest
}

// GetNewestVersion returns the version that FetchMap gets from this node.
func (a *Agent) GetNewestVersion() uint64 { return a.getNewestState().Version }

// FetchMap installs the newest map of the node at address, unless this node has that version already.
func (a *Agent) FetchMap(address string) error { return a.fetchMap(address, mapQuery{}) }

// NodeProbe is what any running node tells about itself, also one that does not serve yet.
type NodeProbe struct {
	Identity
	Location
	MaxLevel clustermap.Level
	// Contacts is the addresses of the node's seeds, and of the empty nodes that wait to join through it.
	Contacts []string
}

// ProbeNode asks the node at address for its identity. The error may match rpc.ErrUnsupportedRelease.
func ProbeNode(transport rpc.Transport, address string) (NodeProbe, error) {
	response, err := rpc.CallJSON[membershipResponse](context.Background(), transport, address, rpc.MethodGetMembership, refreshTimeout, membershipRequest{})
	if err == nil {
		err = response.checkRelease()
	}
	return NodeProbe{response.Identity, response.Location, response.MaxLevel, response.Contacts}, err
}
