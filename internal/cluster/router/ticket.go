package router

import (
	"context"
	"encoding/base64"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// MaxTicketShardCount keeps an encoded Ticket within the 8 KiB that proxies allow a request line.
	MaxTicketShardCount = 256
	ticketFenceTimeout  = 2 * time.Second
)

// Ticket is the state of a request's shards before the request is sent to a gateway. With it, any other
// gateway can resolve the request: learn from the leaders which of its writes were applied, and stop the rest.
type Ticket struct {
	// CallID is chosen by the caller. Requests with the same CallID must have the same mutation for a key.
	CallID string
	shards map[clustermap.ShardID]ticketShard
	// MapVersion is the fence of a bucket's creation, or 0.
	MapVersion uint64
}

type ticketShard struct {
	// rangeHash pins the shard's key range, which decides how a request is divided into writes.
	rangeHash uint64
	// fence precedes every write of the request. It is zero if the shard did not answer.
	fence protocol.Fence
}

func hashRange(shard *clustermap.Shard) uint64 {
	return xxh3.Hash(wire.AppendBytes(wire.AppendBytes(nil, shard.Range.Start), shard.Range.End))
}

// NewTicket returns a Ticket with the current fence of each shard.
func (r *Router) NewTicket(ctx context.Context, callID, bucket string, shards []*clustermap.Shard) Ticket {
	startedAt := r.scheduler.Now()
	sched.RunParallel(r.scheduler, len(shards), func(index int) {
		_, _ = r.Call(ctx, shards[index].ID, rpc.MethodWrite, ticketFenceTimeout, encodeFenceRequest(bucket)...) // The write reports any error.
	})
	ticket := Ticket{CallID: callID, shards: map[clustermap.ShardID]ticketShard{}}
	for _, shard := range shards {
		issued := ticketShard{rangeHash: hashRange(shard)}
		if latest := r.getLatestFence(shard.ID); latest.receivedAt >= startedAt {
			issued.fence = latest.Fence
		}
		ticket.shards[shard.ID] = issued
	}
	return ticket
}

func (r *Router) getLatestFence(shard clustermap.ShardID) fenceSample {
	state := r.getShardState(shard)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return state.fences.getLatest()
}

// Encode returns text that needs no escaping in a URL.
func (t Ticket) Encode() string {
	buffer := wire.AppendUvarint(wire.AppendBytes(nil, t.CallID), len(t.shards))
	for _, id := range slices.Sorted(maps.Keys(t.shards)) {
		buffer = t.shards[id].fence.Append(wire.AppendUint64(wire.AppendUvarint(buffer, id), t.shards[id].rangeHash))
	}
	return base64.RawURLEncoding.EncodeToString(wire.AppendUvarint(buffer, t.MapVersion))
}

// ParseTicket reads what Ticket.Encode returned.
func ParseTicket(text string) (Ticket, error) {
	buffer, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(buffer)
	ticket := Ticket{CallID: reader.Text(), shards: map[clustermap.ShardID]ticketShard{}}
	for range reader.Int(MaxTicketShardCount) {
		id := clustermap.ShardID(reader.Uvarint())
		ticket.shards[id] = ticketShard{reader.Uint64(), protocol.ReadFence(reader)}
	}
	ticket.MapVersion = reader.Uvarint()
	if err != nil || reader.Err() != nil || reader.Len() > 0 {
		return Ticket{}, errors.New("the write ticket is malformed")
	}
	return ticket, nil
}
