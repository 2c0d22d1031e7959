package router

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// MaxDerivedContentTypeSize limits a content type that a gateway takes from its machine's MIME table. The IDs of a ticket's
// writes depend on how the request is divided, so that division counts every content type with this size.
const MaxDerivedContentTypeSize = 96

// ErrNotApplied is the result of resolving a write that has had no effect, and whose attempts in flight will have none.
var ErrNotApplied = errors.New("the write was not applied")

var errTicketOutdated = protocol.NewError(protocol.StatusUnavailable, "the shard is busy, or its range, its leader or a key has changed since the write ticket was issued")

// TicketRequest is a gateway request that carries a Ticket. A resolution stops its writes, and so does
// any change of their keys since the ticket was issued.
type TicketRequest struct {
	Ticket
	AccessKey string
	// IsResolving means that the request is a copy of an earlier one, and asks only for the results of that one.
	IsResolving bool
}

// FindTicketShard returns the shard that had the keys of current when the ticket of ctx was issued, or else current.
func (r *Router) FindTicketShard(ctx context.Context, current clustermap.ShardID) clustermap.ShardID {
	request, clusterMap := GetWriteOptions(ctx).Ticket, r.maps.GetMap()
	if request == nil || clusterMap.GetShard(current) == nil {
		return current
	}
	// A shard keeps the start of its range in a split.
	var found *clustermap.Shard
	for id := range request.shards {
		listed := clusterMap.GetShard(id)
		if listed != nil && listed.Range.Start <= clusterMap.GetShard(current).Range.Start && (found == nil || listed.Range.Start > found.Range.Start) {
			found = listed
		}
	}
	if found == nil {
		return current
	}
	return found.ID
}

// deriveRequestID returns the same ID on every gateway.
func (t *TicketRequest) deriveRequestID(write Write, mutations []protocol.Mutation) (id protocol.RequestID) {
	buffer := wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, t.AccessKey), t.CallID), write.Bucket)
	callHash := uint32(xxh3.Hash(buffer))
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, write.Shard), write.Method)
	for index := range mutations {
		buffer = wire.AppendBytes(append(buffer, byte(mutations[index].Kind)), mutations[index].Key)
	}
	digest := sha256.Sum256(buffer)
	copy(id[:], digest[:])
	id.SetCallHash(callHash)
	return id
}

// WriteMutations is Write for a protocol.WriteRequest of mutations. It follows the TicketRequest of ctx, if there is one.
func (r *Router) WriteMutations(ctx context.Context, write Write, mutations []protocol.Mutation) (*wire.Reader, error) {
	// The pieces of a large object have new keys in each request.
	if current := GetWriteOptions(ctx).Ticket; current != nil && !tile.IsInternalBucket(write.Bucket) {
		return r.writeWithTicket(ctx, current, write, mutations)
	}
	return r.Write(ctx, write)
}

func (r *Router) writeWithTicket(ctx context.Context, current *TicketRequest, write Write, mutations []protocol.Mutation) (*wire.Reader, error) {
	id := current.deriveRequestID(write, mutations)
	issued, isListed := current.shards[write.Shard]
	shard := r.maps.GetMap().GetShard(write.Shard)
	hasSameRange := isListed && shard != nil && hashRange(shard) == issued.rangeHash
	probe := r.newProbe(id, write.Bucket, mutations)
	switch {
	case current.IsResolving && issued.fence.Term == 0:
		return nil, fmt.Errorf("%w: the write ticket has no fence for shard %d", ErrUnknownOutcome, write.Shard)
	case current.IsResolving:
		return r.resolveWrite(ctx, write, issued.fence, probe)
	case issued.fence.Term == 0:
		return nil, errTicketOutdated
	}
	// A proxy may have sent an earlier copy of the request, before the split or the failover.
	resolveEarlierCopy := func() (*wire.Reader, error) {
		reader, err := r.resolveWrite(ctx, write, issued.fence, probe)
		if errors.Is(err, ErrNotApplied) {
			return nil, errTicketOutdated
		}
		return reader, err
	}
	if !hasSameRange {
		return resolveEarlierCopy()
	}
	encode, bodyCount, isOutdated, hasOtherTerm := write.Encode, 0, false, false
	attempt := &ticketAttempt{}
	write.ticket = attempt
	write.Encode = func(_ protocol.RequestID, fence protocol.Fence) [][]byte {
		switch bodyCount++; {
		case fence.Term != issued.fence.Term: // The ticket's fence says nothing about the attempts of another term.
			hasOtherTerm = hasOtherTerm || bodyCount == 1
		case bodyCount == 1:
			return encode(id, issued.fence)
		case bodyCount == 2:
			// A leader refuses any old fence, such as that of a slow upload.
			*attempt = ticketAttempt{fence: issued.fence}
			return encode(id, fence)
		}
		isOutdated, *attempt = true, ticketAttempt{purpose: probe.Purpose}
		return encodeProbe(probe, fence)
	}
	reader, err := r.Write(ctx, write)
	if err != nil && hasOtherTerm {
		return resolveEarlierCopy()
	}
	if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && isOutdated {
		return nil, errTicketOutdated
	}
	return reader, err
}

// ticketAttempt is the TicketFence and the Purpose of the protocol.WriteTrailer for the last body of a write with a ticket.
type ticketAttempt struct {
	fence   protocol.Fence
	purpose protocol.WritePurpose
}

// newProbe returns the request that resolves the write with id. See protocol.PurposeResolve.
func (r *Router) newProbe(id protocol.RequestID, bucket string, mutations []protocol.Mutation) protocol.WriteRequest {
	probe := protocol.WriteRequest{ID: id, Bucket: bucket, Mutations: mutations, WriteTrailer: r.newTrailer(protocol.PurposeResolve)}
	if !probe.HasLevel3 {
		probe.Purpose, probe.Mutations = protocol.PurposeApply, slices.Clone(mutations)
		probe.Mutations[0].Key = ""
	}
	return probe
}

func encodeProbe(probe protocol.WriteRequest, fence protocol.Fence) [][]byte {
	probe.Fence = fence
	return probe.Encode()
}

// resolveWrite returns the response to an earlier attempt of write, ErrNotApplied or ErrUnknownOutcome.
func (r *Router) resolveWrite(ctx context.Context, write Write, fence protocol.Fence, probe protocol.WriteRequest) (*wire.Reader, error) {
	state := r.newRequest(ctx, write.Shard, write.Timeout)
	// The first probe covers the time since the ticket. The second stops the attempts in flight, whose fences may be newer.
	for range 2 {
		// At feature level 2, a leader may simplify the outcomes of a request without a Timing.
		body := append(prependShardID(write.Shard, encodeProbe(probe, fence)), probe.Append(nil))
		answer, err := state.sendProbe(write, fence, body)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
		}
		if answer.Status == protocol.StatusOK {
			return answer.reader, nil
		}
		fence = answer.Fence
	}
	if write.Method == rpc.MethodWriteDirect {
		// The client then divides the write as it does for staging, and resolves those writes.
		return nil, protocol.NewError(protocol.StatusCannotSeal, "the write may have been staged")
	}
	return nil, ErrNotApplied
}

// sendProbe returns a result that is protocol.StatusOK or a final refusal.
func (r *request) sendProbe(write Write, fence protocol.Fence, body [][]byte) (result, error) {
	for {
		node, err := r.waitForNode()
		if err != nil {
			return result{}, err
		}
		answer, err := r.send(node, write.Method, max(r.getRemainingTime(), 0)+r.timeout/2, body)
		if err != nil || answer.Status == protocol.StatusOK || answer.IsFinalRefusal(fence) {
			return answer, err
		}
		if !isRetryable(answer.Status) {
			return answer, answer.getError()
		}
	}
}
