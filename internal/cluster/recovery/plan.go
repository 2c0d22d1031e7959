// Package recovery continues Raft groups that have lost their quorum permanently, from the best copy of
// their state that any node has. One node coordinates, for a command with an admin credential:
//
//  1. It surveys all nodes, and plans (plan.go). The command prints the plan.
//  2. It records each group's new generation in the map, and revokes the members that do not answer.
//  3. The node with the longest log starts that generation, and sends snapshots to a quorum.
//  4. The command prints what is lost, and only then lets the groups free unreferenced chunks.
//
// A shard of which no node has the index continues from its checkpoint (checkpoints.go), and so does the map
// if every node is empty (cluster.go).
//
// Each run plans from what the nodes have, so a run continues one that was interrupted.
package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
)

// nodeSurvey is a node's answer. The zero value stands for a node that does not answer.
type nodeSurvey struct {
	Incarnation uint64                       `json:"incarnation"`
	MapVersion  uint64                       `json:"map_version"`
	Replicas    []replication.ReplicaSummary `json:"replicas"`
	// ReachedAddresses is those of surveyRequest.ProbedAddresses at which a node has answered this one, or has polled it as a lease voter.
	ReachedAddresses []string `json:"reached_addresses,omitempty"`
	// isEmpty means that the node waits to join, and isIDReassigned that another node answers at its address.
	isEmpty, isIDReassigned bool
	// maxLevel is the highest feature level of the node's program, and pinnedLevel the one that its SSD requires.
	maxLevel, pinnedLevel clustermap.Level
}

// survey is the answers of the nodes of clusterMap, by index.
type survey struct {
	clusterMap *clustermap.Map
	nodes      []nodeSurvey
	time       time.Time
	// searches has the shards for which searchCheckpoints has read the capacity disks.
	searches          map[clustermap.ShardID]checkpointSearch
	searchedAddresses []string
	// mapUnlisted is the nodes that may have chunks of a newer map than clusterMap.
	mapUnlisted []clustermap.NodeID
	options     planRequest
}

// Copy is a replica or a set-aside state on one node.
type Copy struct {
	Node clustermap.NodeID `json:"node"`
	replication.ReplicaSummary
}

// Group is the plan for one group that has no quorum.
type Group struct {
	Shard clustermap.ShardID `json:"shard"`
	// Copies is ordered from the best. A shard continues from the first.
	Copies []Copy `json:"copies"`
	// Checkpoint is set instead if no copy has the group's state, or none as recent.
	Checkpoint *CheckpointSource `json:"checkpoint,omitempty"`
	// Members is the new voters. Nodes with a copy come first.
	Members  []clustermap.NodeID `json:"members"`
	Recovery clustermap.Recovery `json:"recovery"`
	// Problem is why the group cannot be recovered, or empty.
	Problem string `json:"problem,omitempty"`
	// parent is the shard that still has the tiles of a pending child, or 0.
	parent clustermap.ShardID
}

func (g *Group) hasSource() bool {
	return isControl(g.Shard) || g.Checkpoint != nil || len(g.Copies) > 0 && g.Copies[0].HasState
}

// sourceKind orders the sources of a shard by how much they may lose.
type sourceKind int

const (
	sourceCopy sourceKind = iota
	sourceCheckpoint
	sourceNothing
)

func (g *Group) getSourceKind() sourceKind {
	switch {
	case g.Checkpoint == nil:
		return sourceCopy
	case !g.Checkpoint.isEmpty():
		return sourceCheckpoint
	}
	return sourceNothing
}

func hasProblem(group Group) bool { return group.Problem != "" }

// Plan is what a recovery would do.
type Plan struct {
	// Groups is in ID order, so the control group comes first.
	Groups []Group `json:"groups"`
	// Revoked is the members of Groups that do not serve.
	Revoked []clustermap.Node `json:"fenced"`
	// Unlisted is the nodes whose capacity disks a search for checkpoints has missed.
	Unlisted []clustermap.NodeID `json:"unlisted,omitempty"`
	// Unreported is the groups whose last recovery has not been reported, because it was interrupted.
	Unreported  []clustermap.Shard `json:"unreported"`
	RaisesLevel bool               `json:"raises_level"`
	RaisedLevel clustermap.Level   `json:"raised_level,omitempty"`
	// CreatedBuckets is the buckets that an execution has created, because they have tiles but the map lacked them.
	CreatedBuckets []string `json:"created_buckets,omitempty"`
	// Redirect, unless empty, replaces the plan. It is the address of a node that reaches one which the coordinator does not.
	Redirect string `json:"redirect,omitempty"`
}

func (s *survey) isServing(id clustermap.NodeID) bool {
	node, answer := s.clusterMap.GetNode(id), &s.nodes[id-1]
	return node.State != clustermap.NodeRemoved && answer.Incarnation == node.Incarnation && !answer.isEmpty
}

func listGroups(current *clustermap.Map) []clustermap.Shard {
	groups := slices.Concat([]clustermap.Shard{current.Control}, current.Shards, current.PendingShards)
	slices.SortFunc(groups, func(a, b clustermap.Shard) int { return cmp.Compare(a.ID, b.ID) })
	return groups
}

func isUnreported(record clustermap.Shard) bool {
	return record.Recovery.Generation > 0 && !record.Recovery.IsReported
}

func listUnreported(current *clustermap.Map) []clustermap.Shard {
	return slices.DeleteFunc(listGroups(current), func(record clustermap.Shard) bool { return !isUnreported(record) })
}

func rankTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// collectCopies returns the copies of each group, the best first.
func (s *survey) collectCopies() map[clustermap.ShardID][]Copy {
	copies := map[clustermap.ShardID][]Copy{}
	for index, node := range s.clusterMap.Nodes {
		for _, summary := range s.nodes[index].Replicas {
			if s.isServing(node.ID) {
				summary.HasState = summary.HasState && s.isRangeKnown(&summary)
				copies[summary.Shard] = append(copies[summary.Shard], Copy{Node: node.ID, ReplicaSummary: summary})
			}
		}
	}
	for _, group := range copies {
		slices.SortStableFunc(group, func(a, b Copy) int {
			return cmp.Or(rankTrueFirst(a.HasState, b.HasState), rankTrueFirst(b.Last.IsBehind(a.Last), a.Last.IsBehind(b.Last)), rankTrueFirst(a.SetAside == "", b.SetAside == ""))
		})
	}
	return copies
}

// hasQuorum reports whether the running replicas can elect a leader in their newest membership.
func hasQuorum(copies []Copy) bool {
	var newest *Copy
	var voting []uint64
	for index := range copies {
		if replica := &copies[index]; replica.CanVote {
			voting = append(voting, replica.ID)
			if newest == nil || newest.Applied.IsBehind(replica.Applied) {
				newest = replica
			}
		}
	}
	hasMajority := func(voters []uint64) bool {
		missingCount := len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return slices.Contains(voting, id) }))
		return missingCount == 0 || 2*missingCount < len(voters)
	}
	return newest != nil && (hasMajority(newest.Voters) && hasMajority(newest.Outgoing) ||
		slices.ContainsFunc(copies, func(other Copy) bool { return other.IsLeading && other.GetGeneration() == newest.GetGeneration() }))
}

// buildPlan plans the groups without a quorum that isSelected accepts.
func (s *survey) buildPlan(isSelected func(clustermap.ShardID) bool) *Plan {
	plan, copies := &Plan{Unreported: listUnreported(s.clusterMap)}, s.collectCopies()
	isControlLost := !hasQuorum(copies[clustermap.ControlShard])
	// A recovery of the control group admits the empty nodes. Otherwise they join by themselves.
	isUsable := func(id clustermap.NodeID) bool { return s.isServing(id) || isControlLost && s.nodes[id-1].isEmpty }
	var formerMembers []clustermap.NodeID
	for _, record := range listGroups(s.clusterMap) {
		if record.Parent != 0 && isHandedOff(record, copies[record.Parent], plan) {
			record.Parent = 0
		}
		isUndone := plan.undoesHandoff(record, copies)
		if !isSelected(record.ID) || hasQuorum(copies[record.ID]) && !isUndone {
			continue
		}
		markUnfilledCopies(record, copies[record.ID], isUndone)
		group := s.planGroup(record, copies[record.ID], isUsable)
		plan.Groups = append(plan.Groups, group)
		plan.Unlisted = clustermap.UniteNodes(slices.Concat(plan.Unlisted, s.getUnlisted(record.ID)))
		if group.Problem == "" {
			if isControl(group.Shard) {
				plan.RaisedLevel = s.findLostLevel()
				plan.RaisesLevel = plan.RaisedLevel != 0
			}
			formerMembers = append(formerMembers, record.Nodes...)
			for _, surviving := range group.Copies {
				formerMembers = append(formerMembers, surviving.ListVoterNodes()...)
			}
		}
	}
	for _, node := range s.clusterMap.Nodes {
		if slices.Contains(formerMembers, node.ID) && !s.isServing(node.ID) && !s.nodes[node.ID-1].isEmpty && node.Incarnation != control.RevokedIncarnation {
			plan.Revoked = append(plan.Revoked, node)
		}
	}
	return plan
}

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func (s *survey) planGroup(record clustermap.Shard, copies []Copy, isUsable func(clustermap.NodeID) bool) Group {
	group := Group{Shard: record.ID, parent: record.Parent, Copies: copies, Members: s.chooseMembers(record, copies, isUsable)}
	generation := record.Recovery.Generation
	for _, surviving := range copies {
		generation = max(generation, surviving.GetGeneration())
	}
	group.Recovery.Generation = generation + 1
	search := s.searches[record.ID]
	if len(copies) > 0 && copies[0].Age != nil {
		// After a pause, Age is that of an append that had waited in a socket. It only bounds the error of a leader's clock.
		group.Recovery.IntactUntil = getEarlier(copies[0].CommitTime, s.time.Add(-*copies[0].Age)).UTC().Truncate(time.Second)
	}
	// The copy is used only if it has all that the checkpoint has.
	if search.own != nil && search.source.Time.After(group.Recovery.IntactUntil) {
		group.Recovery.IntactUntil = search.source.Time
	}
	if !group.hasSource() || len(copies) > 0 && copies[0].isBehind(search.own) {
		group.Problem = s.planFromCheckpoint(&group, record)
	}
	if group.Problem == "" {
		group.Problem = s.describeUnsearchedNodes(record)
	}
	if isUnreported(record) {
		if group.Checkpoint == nil {
			group.Recovery.IntactUntil, group.Recovery.IsFromCheckpoint = record.Recovery.IntactUntil, record.Recovery.IsFromCheckpoint
		}
		group.Recovery.IntactUntil = getEarlier(group.Recovery.IntactUntil, record.Recovery.IntactUntil)
	}
	switch {
	case group.Problem != "":
	case len(group.Members) < clustermap.VoterCount || !isUsable(group.Members[clustermap.QuorumSize-1]):
		group.Problem = fmt.Sprintf("it needs %d running nodes; start the failed ones with empty SSDs", clustermap.QuorumSize)
	case group.Recovery.Generation > clustermap.MaxGeneration:
		group.Problem = fmt.Sprintf("it has reached the limit of %d recoveries", clustermap.MaxGeneration)
	}
	return group
}

// chooseMembers prefers the nodes with a copy, whose journals may have payloads, and then the placement. A
// node that is not usable only fills a vacancy, and is replaced like any failed voter.
func (s *survey) chooseMembers(record clustermap.Shard, copies []Copy, isUsable func(clustermap.NodeID) bool) (members []clustermap.NodeID) {
	var candidates []clustermap.NodeID
	for _, surviving := range copies {
		candidates = append(candidates, surviving.Node)
	}
	candidates = append(candidates, record.Nodes...)
	for offset := range s.clusterMap.Nodes {
		candidates = append(candidates, s.clusterMap.Nodes[(int(record.ID)*clustermap.VoterCount+offset)%len(s.clusterMap.Nodes)].ID)
	}
	slices.SortStableFunc(candidates, func(a, b clustermap.NodeID) int { return rankTrueFirst(isUsable(a), isUsable(b)) })
	for _, id := range candidates {
		if len(members) < clustermap.VoterCount && !slices.Contains(members, id) && s.clusterMap.GetNode(id).State != clustermap.NodeRemoved {
			members = append(members, id)
		}
	}
	return members
}

// listBootstrapNodes returns the members with their incarnations. One that is not usable gets an incarnation
// that no node has, so the group never waits for it.
func (s *survey) listBootstrapNodes(group *Group) (bootstrapNodes []clustermap.NodeIncarnation) {
	for _, id := range group.Members {
		bootstrapNode := clustermap.NodeIncarnation{Node: id, Incarnation: control.RevokedIncarnation}
		if s.isServing(id) || group.Shard == clustermap.ControlShard && s.nodes[id-1].isEmpty {
			bootstrapNode.Incarnation = s.nodes[id-1].Incarnation
		}
		bootstrapNodes = append(bootstrapNodes, bootstrapNode)
	}
	return bootstrapNodes
}

// listRecipients returns the serving members but the source. Those with a replica that a snapshot would replace come last.
func (s *survey) listRecipients(group *Group) []clustermap.NodeID {
	hasReplica := func(id clustermap.NodeID) bool {
		return slices.ContainsFunc(group.Copies, func(other Copy) bool { return other.Node == id && other.HasState && other.SetAside == "" })
	}
	recipients := slices.DeleteFunc(slices.Clone(group.Members[1:]), func(id clustermap.NodeID) bool { return !s.isServing(id) })
	slices.SortStableFunc(recipients, func(a, b clustermap.NodeID) int { return rankTrueFirst(!hasReplica(a), !hasReplica(b)) })
	return recipients
}

// buildChange returns what plan, whose groups have no Problem, changes in the map.
func (s *survey) buildChange(plan *Plan) (change control.RecoveryChange) {
	for _, node := range plan.Revoked {
		change.Revoked = append(change.Revoked, clustermap.NodeIncarnation{Node: node.ID, Incarnation: node.Incarnation})
	}
	for index := range plan.Groups {
		group := &plan.Groups[index]
		record := clustermap.Shard{ID: group.Shard, Nodes: group.Members, Recovery: group.Recovery}
		if group.Shard == clustermap.ControlShard {
			record.BootstrapNodes, change.Admitted = s.listBootstrapNodes(group), s.listEmptyNodes()
			change.RaisedLevel = s.findLostLevel()
			change.RaisesLevel = change.RaisedLevel != 0
		}
		change.Groups = append(change.Groups, record)
	}
	return change
}

func (s *survey) listEmptyNodes() (empty []clustermap.NodeIncarnation) {
	for index, answer := range s.nodes {
		if answer.isEmpty {
			empty = append(empty, clustermap.NodeIncarnation{Node: s.clusterMap.Nodes[index].ID, Incarnation: answer.Incarnation})
		}
	}
	return empty
}
