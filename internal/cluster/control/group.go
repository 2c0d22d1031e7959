package control

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// The state machine's keys are 'c', a record kind, and a big-endian 4-byte ID. Values are JSON.
const (
	keyOwner = 'c'

	kindAccess   = 'a'
	kindBuckets  = 'b'
	kindCounters = 'c'
	kindFollower = 'f'
	kindHeader   = 'h' // a delta without records
	kindNode     = 'n'
	kindPart     = 'p' // a commandPart's Content, as it is
	kindRequests = 'r'
	kindShard    = 's'
)

// StateSpan holds the applied state of the control group.
var StateSpan = kv.Span{Start: []byte{keyOwner}, End: []byte{keyOwner + 1}}

// command is one log entry.
type command struct {
	Format clustermap.Level `json:"format"`
	// Term and Sequence identify the entry to the leader that waits for it.
	Term      uint64             `json:"term"`
	Sequence  uint64             `json:"sequence"`
	Delta     *delta             `json:"delta,omitempty"`
	RequestID protocol.RequestID `json:"request_id,omitzero"`
	Counters  []CounterRecord    `json:"counters,omitempty"`
	// Part and Followers need feature level 3.
	Part      *commandPart    `json:"part,omitempty"`
	Followers *followerChange `json:"followers,omitempty"`
}

// group is this node's replica of the control group.
type group struct {
	agent   *Agent
	replica replication.Replica

	mutex      sync.Mutex
	state      *state
	requestIDs []protocol.RequestID
	counters   counterTable
	followers  followerTable
	// appliedIndex is that of the last entry that this process has applied or loaded.
	appliedIndex uint64
	// parts is the beginning of a command that takes several entries.
	parts  [][]byte
	leader *leader
}

// NewStateMachine returns the state machine of the node's replica of the control group.
func (a *Agent) NewStateMachine(replica replication.Replica) replication.StateMachine {
	created := &group{agent: a, replica: replica, state: &state{}}
	a.group.Store(created)
	return created
}

func (g *group) getState() *state {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

func (g *group) getAppliedIndex() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.appliedIndex
}

func (g *group) getCounters() counterTable {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.counters)
}

func (g *group) hasApplied(id protocol.RequestID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Contains(g.requestIDs, id)
}

func appendDecoded[T any](records *[]T, value []byte) error {
	var record T
	err := json.Unmarshal(value, &record)
	*records = append(*records, record)
	return err
}

// Load implements replication.StateMachine.
func (g *group) Load(appliedIndex uint64) ([]replication.PayloadRef, error) {
	iterator, err := g.agent.config.Store.NewIterator(StateSpan)
	if err != nil {
		return nil, err
	}
	stored := delta{Format: clustermap.Level1}
	var requestIDs []protocol.RequestID
	var counters []CounterRecord
	var followers []followerRecord
	var parts [][]byte
	for isValid := iterator.SeekGE(StateSpan.Start); isValid && err == nil; isValid = iterator.Next() {
		switch value := iterator.Value(); iterator.Key()[1] {
		case kindAccess:
			err = json.Unmarshal(value, &stored.Access)
		case kindBuckets:
			err = appendDecoded(&stored.BucketPages, value)
		case kindCounters:
			err = appendDecoded(&counters, value)
		case kindFollower:
			err = appendDecoded(&followers, value)
		case kindHeader:
			err = json.Unmarshal(value, &stored)
		case kindNode:
			err = appendDecoded(&stored.Nodes, value)
		case kindPart:
			parts = append(parts, slices.Clone(value))
		case kindRequests:
			err = json.Unmarshal(value, &requestIDs)
		case kindShard:
			err = appendDecoded(&stored.Shards, value)
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, fmt.Errorf("load the control group: %w", err)
	}
	loaded, err := new(state).apply(&stored)
	if err != nil {
		return nil, fmt.Errorf("load the control group: %w", err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.state, g.requestIDs, g.counters, g.parts, g.followers = loaded, requestIDs, nil, parts, followers
	g.appliedIndex = appliedIndex
	for _, record := range counters {
		g.counters.set(record)
	}
	return nil, nil
}

// Apply implements replication.StateMachine.
func (g *group) Apply(entries []replication.Entry, batch kv.Batch) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entry := range entries {
		var decoded command
		err := errors.Join(json.Unmarshal(entry.Command, &decoded), checkFormat(decoded.Format))
		if err == nil {
			err = g.applyCommand(&decoded, batch)
		}
		if err != nil {
			return fmt.Errorf("apply entry %d of the control group: %w", entry.Index, err)
		}
		g.appliedIndex = entry.Index
		if g.leader != nil && g.leader.term == decoded.Term {
			g.leader.finishProposal(decoded.Sequence)
		}
	}
	return batch.Commit()
}

func encodeKey(kind byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{keyOwner, kind}, id)
}

func (g *group) applyCommand(applied *command, batch kv.Batch) error {
	if applied.Part != nil {
		return g.applyPart(applied.Part, batch)
	}
	next, err := g.state.apply(applied.Delta)
	if err != nil {
		return err
	}
	if applied.Followers != nil {
		g.followers, err = g.followers.apply(applied.Followers, batch)
	}
	store := func(kind byte, id uint32, record any) {
		value, encodeErr := json.Marshal(record)
		err = errors.Join(err, encodeErr)
		batch.Set(encodeKey(kind, id), value)
	}
	if changes := applied.Delta; next != g.state {
		g.state = next
		store(kindHeader, 0, delta{
			Format: changes.Format, ClusterID: next.ClusterID, Version: next.Version,
			Settings: next.Settings, VerifiedTime: next.VerifiedTime,
		})
		for _, record := range changes.Nodes {
			store(kindNode, uint32(record.ID), record)
		}
		for _, record := range changes.Shards {
			store(kindShard, uint32(record.ID), record)
		}
		for _, page := range changes.BucketPages {
			store(kindBuckets, uint32(page.Index), page)
		}
		if changes.Access != nil {
			store(kindAccess, 0, changes.Access)
		}
	}
	if applied.RequestID != (protocol.RequestID{}) {
		g.requestIDs = append(g.requestIDs[max(0, len(g.requestIDs)+1-protocol.RememberedChangeCount):], applied.RequestID)
		store(kindRequests, 0, g.requestIDs)
	}
	for _, record := range applied.Counters {
		g.counters.set(record)
		store(kindCounters, uint32(record.Node), record)
	}
	return err
}

// StartLeading implements replication.StateMachine.
func (g *group) StartLeading(term, _ uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leader = startLeader(g, term, slices.Clone(g.counters))
	if g.state.isLevelUncommitted {
		g.agent.config.Scheduler.Go(g.leader.commitRaisedLevel)
	}
}

// StopLeading implements replication.StateMachine.
func (g *group) StopLeading() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader != nil {
		g.leader.stop()
		g.leader = nil
	}
}

// Close implements replication.StateMachine.
func (g *group) Close() {
	g.StopLeading()
	g.agent.group.CompareAndSwap(g, nil)
}

// getLeader returns the leader if it runs on this node and has a map, or nil.
func (a *Agent) getLeader() *leader {
	replica := a.group.Load()
	if replica == nil {
		return nil
	}
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if replica.state.Version == 0 {
		return nil
	}
	return replica.leader
}

// GetControlReport returns the membership of the control group if this node leads it, or nil.
func (a *Agent) GetControlReport() *GroupReport {
	current := a.getLeader()
	if current == nil {
		return nil
	}
	return new(NewGroupReport(clustermap.ControlShard, current.term, current.group.replica))
}
