package replication

import (
	"math"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// replicaID is a Raft ID: a sequence number that the group never reuses, above the NodeID.
type replicaID uint64

func newReplicaID(sequence uint32, node clustermap.NodeID) replicaID {
	return replicaID(sequence)<<32 | replicaID(node)
}

func (id replicaID) getNode() clustermap.NodeID { return clustermap.NodeID(id & math.MaxUint32) }
func (id replicaID) getSequence() uint32        { return uint32(id >> 32) }

func (id replicaID) getGeneration() clustermap.Generation {
	return clustermap.Generation(id.getSequence() >> generationSequenceShift)
}

// member is a learner unless it is a voter of the current or of the outgoing configuration.
type member struct {
	id          replicaID
	incarnation uint64
	// address is used while the cluster map does not list the node.
	address    string
	isVoter    bool
	isOutgoing bool
}

func (m member) isLearner() bool { return !m.isVoter && !m.isOutgoing }

// memberSet has one bit for each index of membership.members.
type memberSet uint32

const maxMemberCount = 32

func (s memberSet) contains(index int) bool { return s>>index&1 != 0 }
func (s memberSet) getCount() int           { return bits.OnesCount32(uint32(s)) }

// membership is one immutable configuration of a group.
type membership struct {
	members      []member
	nextSequence uint32
	// placement is the intended placement in map version mapVersion. A leader with an older map
	// follows it instead of its own.
	placement  []clustermap.NodeID
	mapVersion uint64
}

func newInitialMembership(initial *clustermap.Map, shard *clustermap.Shard) *membership {
	result := &membership{nextSequence: uint32(shard.Recovery.Generation)<<generationSequenceShift + 1, placement: shard.Nodes, mapVersion: initial.Version}
	for _, id := range shard.Nodes {
		node := initial.GetNode(id)
		result.addMember(id, member{incarnation: node.Incarnation, address: node.Address, isVoter: true})
	}
	return result
}

func (m *membership) addMember(node clustermap.NodeID, added member) {
	added.id = newReplicaID(m.nextSequence, node)
	m.members = append(m.members, added)
	m.nextSequence++
}

func (m *membership) findIndex(id replicaID) int {
	return slices.IndexFunc(m.members, func(candidate member) bool { return candidate.id == id })
}

func (m *membership) hasVoter(id replicaID) bool {
	index := m.findIndex(id)
	return index >= 0 && !m.members[index].isLearner()
}

func (m *membership) hasRemoved(id replicaID) bool {
	return id.getSequence() < m.nextSequence && m.findIndex(id) < 0
}

func (m *membership) selectMembers(isSelected func(member) bool) (set memberSet) {
	for index, candidate := range m.members {
		if isSelected(candidate) {
			set |= 1 << index
		}
	}
	return set
}

func (m *membership) listIDs(isSelected func(member) bool) (ids []uint64) {
	for _, candidate := range m.members {
		if isSelected(candidate) {
			ids = append(ids, uint64(candidate.id))
		}
	}
	return ids
}

func (m *membership) listNodes() (nodes []clustermap.NodeID) {
	for _, listed := range m.members {
		nodes = append(nodes, listed.id.getNode())
	}
	return nodes
}

func isVoter(m member) bool    { return m.isVoter }
func isOutgoing(m member) bool { return m.isOutgoing }

func (m *membership) getConfState() *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: m.listIDs(isVoter), VotersOutgoing: m.listIDs(isOutgoing), Learners: m.listIDs(member.isLearner),
	}
}

func (m *membership) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, m.nextSequence)
	buffer = wire.AppendUvarint(buffer, m.mapVersion)
	buffer = wire.AppendUvarint(buffer, len(m.placement))
	for _, node := range m.placement {
		buffer = wire.AppendUvarint(buffer, node)
	}
	buffer = wire.AppendUvarint(buffer, len(m.members))
	for _, encoded := range m.members {
		buffer = wire.AppendUvarint(buffer, encoded.id)
		buffer = wire.AppendUint64(buffer, encoded.incarnation)
		buffer = wire.AppendBytes(buffer, encoded.address)
		buffer = wire.AppendBool(wire.AppendBool(buffer, encoded.isVoter), encoded.isOutgoing)
	}
	return buffer
}

func readMembership(reader *wire.Reader) *membership {
	result := &membership{nextSequence: uint32(reader.Int(math.MaxUint32)), mapVersion: reader.Uvarint()}
	for range reader.Int(maxMemberCount) {
		result.placement = append(result.placement, readNodeID(reader))
	}
	for range reader.Int(maxMemberCount) {
		result.members = append(result.members, member{
			id: replicaID(reader.Uvarint()), incarnation: reader.Uint64(), address: reader.Text(),
			isVoter: reader.Bool(), isOutgoing: reader.Bool(),
		})
	}
	return result
}

// memberTable is a membership as one node sees it. It is immutable.
type memberTable struct {
	*membership
	// peers is parallel to members.
	peers                  []*peer
	self, voters, outgoing memberSet
	// followerOrder lists the other members by ring distance, so that the groups of a node prefer
	// the same two peers and share their batches and syncs.
	followerOrder []int
}

func (h *Host) newMemberTable(source *membership, self replicaID) *memberTable {
	table := &memberTable{membership: source, voters: source.selectMembers(isVoter), outgoing: source.selectMembers(isOutgoing)}
	for index, listed := range source.members {
		memberPeer := h.getPeer(listed.id.getNode())
		memberPeer.offerAddress(listed.address)
		table.peers = append(table.peers, memberPeer)
		if listed.id == self {
			table.self = 1 << index
		} else {
			table.followerOrder = append(table.followerOrder, index)
		}
	}
	getDistance := func(index int) int { return int(table.peers[index].node - h.config.NodeID) }
	slices.SortStableFunc(table.followerOrder, func(a, b int) int { return getDistance(a) - getDistance(b) })
	return table
}

// getFragmentPosition returns the position in the code of the voter at index.
func (t *memberTable) getFragmentPosition(index int) int {
	return (t.voters & (1<<index - 1)).getCount()
}

func (t *memberTable) isLive(index int) bool {
	return t.self.contains(index) || t.peers[index].isLive.Load() && t.peers[index].incarnation.Load() == t.members[index].incarnation
}

func (t *memberTable) getLiveSet() (set memberSet) {
	for index := range t.members {
		if t.isLive(index) {
			set |= 1 << index
		}
	}
	return set
}

func (t *memberTable) hasQuorum(set memberSet) bool {
	hasMajority := func(voters memberSet) bool { return voters == 0 || 2*(set&voters).getCount() > voters.getCount() }
	return hasMajority(t.voters) && hasMajority(t.outgoing)
}

func (t *memberTable) hasLiveQuorum() bool { return t.hasQuorum(t.getLiveSet()) }
