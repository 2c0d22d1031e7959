package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// A node with an empty SSD takes the ID in the labels of its capacity disks. Only a machine without labels
// is identified by its address, because addresses are reused. The node that had the address may only be stopped, so
// that needs evidence that no data depends on it. If it returns at another address, it joins under a new ID.

// ErrNodeNeeded means that some data is unreadable without the nodes whose addresses other machines have taken.
var ErrNodeNeeded = errors.New("some data is unreadable without the node")

type joinRequest struct {
	Location
	Incarnation uint64 `json:"incarnation"`
	// Replaces is the incarnation that the map has at Address, or 0 if the address is unknown.
	Replaces uint64 `json:"replaces"`
	// Predecessor, unless zero, is the node that the labels name and its incarnation in the map, or 0 if the map
	// lacks it. It overrides Replaces.
	Predecessor clustermap.NodeIncarnation `json:"predecessor,omitzero"`
	// IsNew asks for a new ID, although a node has Address. It overrides Replaces.
	IsNew bool `json:"is_new,omitempty"`
}

// findNodeByAddress returns the node at address that is not removed, or nil. Several can have one address,
// so a node that is up is the first choice, and a lost one the last.
func (s *state) findNodeByAddress(address string) (found *nodeRecord) {
	for index := range s.nodeRecords {
		record := &s.nodeRecords[index]
		if record.Address == address && record.State != clustermap.NodeRemoved && (found == nil || found.State == clustermap.NodeLost || record.State == clustermap.NodeUp) {
			found = record
		}
	}
	return found
}

// findNodeByIncarnation returns the node with incarnation that is not removed, or nil.
func (s *state) findNodeByIncarnation(incarnation uint64) *nodeRecord {
	for index := range s.nodeRecords {
		if record := &s.nodeRecords[index]; record.Incarnation == incarnation && record.State != clustermap.NodeRemoved {
			return record
		}
	}
	return nil
}

func isRemoved(node clustermap.Node) bool { return node.State == clustermap.NodeRemoved }

// findPredecessor returns the record that request takes over, or nil for a new node, and the incarnation
// that the request expects in it.
func findPredecessor(current *state, request *joinRequest) (known *nodeRecord, expected uint64, err error) {
	id, expected := request.Predecessor.Node, request.Predecessor.Incarnation
	switch node := current.GetNode(id); {
	case request.IsNew && id == 0:
		return current.findNodeByIncarnation(request.Incarnation), 0, nil
	case id == 0:
		return current.findNodeByAddress(request.Address), request.Replaces, nil
	case int(id) == len(current.Nodes)+1:
		// A recovery has restored a map from before the node first joined.
		return nil, expected, nil
	case node == nil || isRemoved(*node):
		return nil, 0, newInvalidError("the capacity disks belong to node %d, which the cluster does not have", id)
	case node.State == clustermap.NodeUp && node.Address != request.Address:
		return nil, 0, newInvalidError("the capacity disks belong to node %d, which is up at %s", id, node.Address)
	}
	return &current.nodeRecords[id-1], expected, nil
}

// planJoin admits an empty node. The change is empty unless the request has the current incarnation of its
// predecessor, so a delayed request cannot displace a later incarnation.
func planJoin(current *state, request *joinRequest) (*delta, error) {
	changes := current.newDelta()
	location := request.Location
	location.Rack = clustermap.GetRackLabel(current.Nodes, location.Rack)
	var record nodeRecord
	switch known, expected, err := findPredecessor(current, request); {
	case err != nil:
		return nil, err
	case known != nil && known.Incarnation == expected:
		record = *known
	case known != nil || expected != 0:
		return changes, nil
	case len(slices.DeleteFunc(slices.Clone(current.Nodes), isRemoved)) >= maxNodeCount:
		return nil, newInvalidError("the cluster has reached the limit of %d nodes; remove one first", maxNodeCount)
	default:
		record.ID = clustermap.NodeID(len(current.Nodes) + 1)
		record.RingPosition = buildRing(current.nodeRecords).choosePosition(location.Rack)
	}
	location.copyTo(&record.Node)
	record.State, record.Incarnation, record.StorageEpoch = clustermap.NodeUp, request.Incarnation, 0
	changes.setNode(record)
	return changes, nil
}

// buildJoinRequest returns the request that admits this node to the cluster of known.
func (m *Membership) buildJoinRequest(known *state, seed string, incarnation uint64) (*joinRequest, error) {
	clusterID, id, err := m.config.FindDiskOwner()
	if err != nil {
		return nil, err
	}
	if id != 0 && clusterID != known.ClusterID {
		return nil, fmt.Errorf("the capacity disks belong to node %d of cluster %s, but the seed to cluster %s", id, clusterID, known.ClusterID)
	}
	if successor := known.GetNode(id); successor != nil && successor.State == clustermap.NodeUp && successor.Address != m.config.Location.Address {
		if err := m.releaseNodeID(successor, seed); err != nil {
			return nil, fmt.Errorf("the capacity disks belong to node %d, which is up at %s: %w", id, successor.Address, err)
		}
		return &joinRequest{Location: m.config.Location, Incarnation: incarnation, IsNew: true}, nil
	}
	request := &joinRequest{Location: m.config.Location, Incarnation: incarnation, Predecessor: clustermap.NodeIncarnation{Node: id}}
	if node := known.GetNode(id); node != nil && isRemoved(*node) {
		return nil, fmt.Errorf("the capacity disks belong to node %d: %w", id, ErrRemoved)
	} else if node != nil {
		request.Predecessor.Incarnation = node.Incarnation
	}
	record := known.findNodeByAddress(request.Address)
	if record != nil && id == 0 && record.Incarnation != RevokedIncarnation {
		err := m.config.CheckReplaceable(seed)
		if request.IsNew = errors.Is(err, ErrNodeNeeded); err != nil && !request.IsNew {
			return nil, fmt.Errorf("this machine has empty disks, and cannot replace node %d yet: %w", record.ID, err)
		}
	}
	if record != nil && !request.IsNew && (id == 0 || id == record.ID) {
		request.Replaces = record.Incarnation
	}
	return request, nil
}

// releaseNodeID durably allows the capacity disks that have the ID of successor to get the ID under which this node joins.
func (m *Membership) releaseNodeID(successor *clustermap.Node, seed string) error {
	if err := m.config.CheckReassignedID(seed, successor.Address); err != nil {
		return err
	}
	m.acquireLock()
	defer m.lock.Release(1)
	identity := m.identity
	identity.FormerNodeID = successor.ID
	return m.saveIdentity(identity)
}

// joinThroughSeed returns nil without joining if the seed is empty too.
func (m *Membership) joinThroughSeed(seed string, incarnation uint64) error {
	ctx := context.Background()
	peer, err := rpc.CallJSON[membershipResponse](ctx, m.config.Transport, seed, rpc.MethodGetMembership, refreshTimeout, membershipRequest{Incarnation: incarnation, JoinerAddress: m.config.Location.Address})
	if err == nil {
		err = cmp.Or(m.checkCluster(peer.ClusterID), peer.checkRelease())
	}
	if err != nil || peer.NodeID == 0 {
		return err
	}
	if peer.Initial != nil {
		return m.acceptInitialMap(peer.Initial)
	}
	client := leaderClient{scheduler: m.config.Scheduler, transport: m.config.Transport, seeds: m.config.Seeds}
	client.leaderAddress.Store(&seed)
	known := &state{Map: clustermap.Map{ClusterID: peer.ClusterID}}
	callLeader := func(request leaderRequest) (err error) {
		response, failure := client.call(ctx, &known.Map, request, changeTimeout)
		if failure != nil {
			return failure
		}
		known, err = known.apply(response.Delta)
		return err
	}
	if err := callLeader(leaderRequest{}); err != nil {
		return err
	}
	if known.findNodeByIncarnation(incarnation) == nil {
		request, err := m.buildJoinRequest(known, seed, incarnation)
		if err == nil {
			err = callLeader(leaderRequest{Join: request})
		}
		if err != nil {
			return err
		}
		if known.findNodeByIncarnation(incarnation) == nil {
			return errors.New("the control leader has not admitted this node")
		}
	}
	return m.acceptMap(known, false)
}
