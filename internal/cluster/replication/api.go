package replication

import (
	"errors"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var (
	// ErrNotLeader means that the replica does not lead in the given term, or is handing over.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrNoQuorum means that fewer than three voters are reachable.
	ErrNoQuorum = errors.New("fewer than 3 of 5 replicas are reachable")
	// ErrOverloaded means that too many bytes are uncommitted, or that the index is stalling. It
	// clears without any action by the state machine.
	ErrOverloaded = errors.New(protocol.FullQueueMessage)
	// ErrStagingFull means that fewer than three journals have space for a payload.
	ErrStagingFull = errors.New("staging is full")
	// ErrPayloadUnavailable means that no reachable replica has an intact copy of the payload,
	// which includes the case that it has been released.
	ErrPayloadUnavailable = errors.New("no reachable replica holds the payload")
)

const (
	// MaxCommandSize is the limit of Proposal.Command.
	MaxCommandSize = 3 << 20
	// MaxPayloadSize is the limit of Proposal.Payload.
	MaxPayloadSize = 5 << 20
)

// Proposal is one log entry. All voters store Command. They store Payload as fragments, or three of them whole.
type Proposal struct {
	Command []byte
	// Payload is the concatenation of its slices, which must stay unmodified. It may be empty.
	Payload [][]byte
	// UsesReserve admits a payload into the journal space that is withheld from client writes.
	// An entry without a payload always may use it.
	UsesReserve bool
	// IsSendDeferred means that the caller calls SendProposals, so that several entries share their messages.
	IsSendDeferred bool
	// IsAligned means that other leaders propose at the same time, so that each voter gathers their entries for one sync.
	IsAligned bool
}

// PayloadRef identifies and describes the payload of a committed entry.
type PayloadRef struct {
	Term     uint64
	Index    uint64
	Size     int
	Checksum uint32
}

// Entry is a committed Proposal. Payload.Size is 0 if it has no payload.
type Entry struct {
	Index   uint64
	Command []byte
	Payload PayloadRef
	// ReceivedBy is a time at which this replica already had the entry.
	ReceivedBy time.Duration

	// dataCount is above 1 if the payload is stored as fragments.
	dataCount int
	// isCopy marks a copy entry, whose Payload is that of an earlier, coded entry. No state machine gets one.
	isCopy bool
}

// StateMachine is the applied state of one replica. Its methods are called one at a time, with
// no lock of this package held, so they may call the Replica's non-blocking methods. They must
// not block. An error takes the node's SSD out of service.
type StateMachine interface {
	// Load discards all state in memory and rebuilds it from the store, which holds the effects
	// of the entries through appliedIndex. It is called first, and again after a snapshot. It
	// returns the payloads that the state refers to; the replica releases all others through
	// appliedIndex.
	Load(appliedIndex uint64) ([]PayloadRef, error)
	// Apply adds the effects of entries to batch, which already holds the new applied index, and
	// commits it. Entries that Raft itself created are left out. Each entry's payload is
	// retained until ReleasePayload.
	Apply(entries []Entry, batch kv.Batch) error
	// StartLeading is called once the replica leads in term and has applied every entry through
	// appliedIndex, which includes all committed entries of earlier terms.
	StartLeading(term, appliedIndex uint64)
	// StopLeading ends the term of the last StartLeading. Its pending proposals may still commit.
	StopLeading()
	// Close is called last, before the replica's spans are deleted from the store.
	Close()
}

// ConfirmationListener receives the result of a check. Its methods must not block.
type ConfirmationListener interface {
	// SetResult takes what Confirmation.Wait would return.
	SetResult(err error)
	// Flush follows once all listeners that are notified together have their results.
	Flush()
}

// Confirmation is a pending quorum check of leadership.
type Confirmation interface {
	// Wait returns nil if no later term had a leader when the check was started. It returns
	// ErrNotLeader, ErrNoQuorum or ErrOverloaded within about a second otherwise.
	Wait() error
}

// Status is a replica's view of its group. Only a leader fills in more than Leader.
type Status struct {
	// Leader is the node that is believed to lead, or 0.
	Leader clustermap.NodeID
	// IsInMinority means that the replica does not lead, and reaches no quorum of the voters.
	IsInMinority bool
	// Voters is the nodes of the current voters, in ascending order.
	Voters []clustermap.NodeID
	// HealthyVoterCount counts the voters that are reachable and caught up.
	HealthyVoterCount int
	// MinPayloadCopies is the least number of reachable voters whose failure loses a retained payload,
	// capped at clustermap.PayloadCopyCount. It is 0 until the holders have been queried, and a lower
	// bound from a change of the voters until they have been queried again.
	MinPayloadCopies int
	// HasUndecodablePayload means that all five voters together cannot decode a retained payload.
	HasUndecodablePayload bool
	// LostPayloads is the indexes of retained payloads from before a forced recovery that all five
	// voters together cannot decode. It must not be modified.
	LostPayloads []uint64
	// IsStagingUnderPressure reports that payloads fill or pin too much of the journal of a voter,
	// so that the shard should seal early.
	IsStagingUnderPressure bool
	// Refusal is the reason why a proposal with a payload would be refused now, or nil.
	Refusal error
	// IsTransferring means that a transfer of the leadership blocks proposals.
	IsTransferring bool
}

// Replica is one member of a group. It is safe for concurrent use. Only ReadPayload(s), Erase and
// Confirmation.Wait block. No method calls the StateMachine, which may hold its own mutex.
type Replica interface {
	// Propose appends an entry if the replica still leads in term, and returns its index. If an
	// entry of that term is applied at that index, it is this one. An error means no effect.
	Propose(term uint64, proposal Proposal) (index uint64, err error)
	// SendProposals sends the entries of all groups of the node that were proposed with IsSendDeferred.
	SendProposals()
	// GetPayloadRate returns the records with payloads that the node's journal takes in a second. It takes no lock.
	GetPayloadRate() int
	// IsPaced reports whether the peers are so far away that the node limits the rate of its rounds. It takes no lock.
	IsPaced() bool
	// DeferHandover postpones a planned change of leader, by a few seconds at most, until the
	// returned function is called. It returns ErrNotLeader once such a change has begun. If
	// isForClient, it succeeds for as long as the change waits for other work anyway.
	DeferHandover(term uint64, isForClient bool) (finish func(), err error)
	// ConfirmLeadership starts a check that the replica still leads in term. State that is read
	// after this call is linearizable if the check succeeds. All groups of a node share rounds.
	ConfirmLeadership(term uint64) Confirmation
	// NotifyConfirmation is ConfirmLeadership without a waiting task. It notifies listener from
	// another task, which holds no mutex. The check may wait until the result is started, and if IsPaced, for the next round.
	NotifyConfirmation(term uint64, listener ConfirmationListener) rpc.Starter
	// ReadPayload returns length bytes at offset of a retained payload, whose CRC32C must be
	// checksum. It tries the local journal and then the other replicas, and has a corrupt copy
	// replaced. The result must not be modified.
	ReadPayload(payload PayloadRef, offset, length int, checksum uint32, cause device.Cause) ([]byte, error)
	// ReadPayloads is ReadPayload for whole payloads, in few calls. An unavailable one is nil.
	ReadPayloads(payloads []PayloadRef, cause device.Cause) [][]byte
	// ReleasePayload declares that the applied state no longer refers to the payload of index.
	ReleasePayload(index uint64)
	// Erase has every voter apply the entries through index, erase released payloads and log
	// records from its journal, and compact span in its store. Nodes that once had a replica do the
	// same. It returns the nodes that have not confirmed this.
	// pattern is described at kv.Store.Compact, and needs feature level 3.
	Erase(index uint64, span kv.Span, pattern *kv.KeyPattern) (pending []clustermap.NodeID)
	GetStatus() Status
	// HasSSDSpace reports whether a quorum of voters has space for a larger index. It takes no lock.
	HasSSDSpace() bool
	// GetSpareSSDSize returns the bytes by which the index may grow before this node's SSD is nearly full.
	GetSpareSSDSize() int64
	// GetJournalCapacity returns the size of this node's journal.
	GetJournalCapacity() int64
	// CheckIndexBacklogs returns ErrOverloaded while uploads should wait for the index of a member. It takes no lock.
	CheckIndexBacklogs() error
	// ApplyDeferred starts the apply of the committed entries, which a follower defers for up to half a second. It takes no lock.
	ApplyDeferred()
	// HasApplied reports whether the StateMachine has loaded or applied the log through position.
	HasApplied(position LogPosition) bool
}

// LogPosition is that of a log entry. A Term of 0 is unknown.
type LogPosition struct{ Term, Index uint64 }

// Application supplies the state machines of a node.
type Application interface {
	// GetSpans returns the disjoint key spans that hold all applied state of a group, in ascending order.
	GetSpans(shard clustermap.Shard) []kv.Span
	// NewStateMachine is called when a replica is created or reopened. Only the ID and the Range
	// of shard are set.
	NewStateMachine(shard clustermap.Shard, replica Replica) StateMachine
}
