package ordering

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/retries"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// ReplicaFinder returns this node's replica of a shard, or nil.
type ReplicaFinder func(clustermap.ShardID) (replication.Replica, state.View)

// Node dates the changes in the write histories of a node's replicas, for its leaders and for those of other nodes.
type Node struct {
	*leadership.Node
	findReplica       ReplicaFinder
	unresponsivePeers unresponsivePeers
}

// NewNode adds the handlers of the node to server.
func NewNode(shared *leadership.Node, server rpc.Server, findReplica ReplicaFinder) *Node {
	n := &Node{Node: shared, findReplica: findReplica}
	server.Handle(rpc.MethodReadHistory, n.serveHistory)
	server.Handle(rpc.MethodReadLevel2History, n.serveLevel2History)
	return n
}

// Orderer orders the writes of one term. A request passes NewWrite, Begin, Check, SetOrigin and Finish. After an error
// or a result, it skips to Finish.
type Orderer struct {
	node    *Node
	term    *leadership.Term
	history *writehistory.History
	catalog *catalog.Registry
	running sequencer.RunningWrites
	retries retries.Detector

	refusedUploads refusedUploads
}

// NewOrderer returns the Orderer of a term that has started.
func (n *Node) NewOrderer(term *leadership.Term, registry *catalog.Registry) *Orderer {
	orderer := &Orderer{node: n, term: term, history: term.State.GetHistory(), catalog: registry}
	orderer.retries = retries.Detector{Scheduler: term.Scheduler, Maps: term.Maps, QueryGateway: orderer.queryGateway}
	return orderer
}

// Write is one attempt of a request that has mutations.
type Write struct {
	*sequencer.WritePrecondition
	Mutations []protocol.Mutation
	// PutKeys is the keys whose mutations may create a tile. It is set with Keys.
	PutKeys []tile.RoutingKey
	// shardKeys is the shard's range when the request arrived.
	shardKeys tile.Range
}

// NewWrite describes a request that has just arrived at a shard with the range shardKeys.
func (o *Orderer) NewWrite(request *protocol.WriteRequest, shardKeys tile.Range) Write {
	write := Write{WritePrecondition: sequencer.NewPrecondition(request, o.term.Sequencer), Mutations: request.Mutations, shardKeys: shardKeys}
	o.term.Clock.RequestSamples()
	o.correctSignatureAge(write.WritePrecondition)
	return write
}

// isOverwrite reports whether mutations are only puts and deletes without a condition or a protection.
func isOverwrite(mutations []protocol.Mutation) bool {
	return !slices.ContainsFunc(mutations, func(mutation protocol.Mutation) bool {
		return mutation.Condition != protocol.ConditionNone || mutation.Protection != protocol.ProtectionNone ||
			mutation.Kind == protocol.MutationSetAttributes
	})
}

// Begin waits for the earlier calls that have a key of write. It returns a result if the write must not be applied.
func (o *Orderer) Begin(write *Write) (*state.WriteResult, error) {
	if write.Purpose == protocol.PurposeFindCopy {
		return o.answerCopyQuery(write)
	}
	write.IsOverwrite = isOverwrite(write.Mutations)
	if err := o.running.BeginAttempt(write.WritePrecondition, o.term.Sequencer); err != nil {
		return nil, err
	}
	return o.findFirstResult(write)
}

// Check returns an error if the write must not follow the changes before its fence. Its mutations have their final protection.
func (o *Orderer) Check(write *Write) error {
	write.IsOverwrite = isOverwrite(write.Mutations)
	// A ticket is from a time when the caller waited, whatever any clock shows.
	if write.MayBeAbandoned() && !write.Call.HasTicket && write.Fence.Term == o.term.Number {
		if err := o.checkLateWrite(write); err != nil {
			return err
		}
	}
	if write.TicketFence != (protocol.Fence{}) {
		if o.waitForHistory(write); o.hasChangeAfter(write.Keys, write.TicketFence, writehistory.Known) {
			return sequencer.ErrStaleFence
		}
	}
	return o.checkModificationLimit(write)
}

// Finish ends the attempt, which has had result or cause, and returns its answer.
func (o *Orderer) Finish(write *Write, result state.WriteResult, cause error) (_ state.WriteResult, err error) {
	if cause != nil {
		result, err = o.term.Sequencer.Refuse(write.WritePrecondition, cause)
	}
	if !errors.Is(err, sequencer.ErrStaleFence) {
		o.running.EndAttempt(write.ID, false, o.term.Now())
	} else {
		defer func() { o.running.EndAttempt(write.ID, errors.Is(err, sequencer.ErrStaleFence), o.term.Now()) }()
	}
	switch {
	case len(write.Keys) != 1:
	case errors.Is(err, replication.ErrNotLeader):
		// After a handover that fails, the write returns with the same fence and needs its reservation.
	case errors.Is(err, sequencer.ErrStaleFence):
		result, err = o.resolveOrReserve(write)
	case errors.Is(err, sequencer.ErrDelayed):
		result, err = o.resolveLateWrite(write)
	default:
		o.term.Sequencer.Reservations.Release(write.WritePrecondition)
	}
	return o.reviewFailure(write, result, err)
}

// LogPrefixDelete commits the catalog key of a deleted prefix to the write history, at a position of its own.
// It fails during a handoff, whose children may already have inherited the history.
func (o *Orderer) LogPrefixDelete(key tile.RoutingKey) error {
	o.term.Sequencer.AdvanceFence()
	_, _, err := o.term.Sequencer.Submit(&state.PrefixDeleteOperation{Key: key}, &sequencer.Submission{NeedsWholeRange: true})
	return err
}
