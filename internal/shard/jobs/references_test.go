package jobs

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// layoutTransport answers every call with layouts.
type layoutTransport struct {
	rpc.Transport
	layouts []*segment.Layout
}

func (l layoutTransport) Call(context.Context, string, rpc.Method, time.Duration, ...[]byte) ([]byte, error) {
	header := protocol.Header{Status: protocol.StatusOK}
	return codec.AppendSlice(header.Append(nil), l.layouts), nil
}

func TestLayoutRefreshContinuesAfterAFailedRewrite(t *testing.T) {
	var transport layoutTransport
	var records []state.SegmentRecord
	for sequence := range uint64(3) {
		layout := newPlacedLayout(2, 1, 2, 3, 4, 5)
		layout.ID = chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: sequence}}
		layout.DataCount, layout.ChunkDataSize, layout.TileBytes, layout.DirectorySize = 3, 4096-chunkstore.HeaderSize, 100, 100
		transport.layouts, records = append(transport.layouts, layout), append(records, state.SegmentRecord{Layout: layout})
	}
	fake := &planningEnvironment{clusterMap: clustermap.Map{
		Nodes: []clustermap.Node{{ID: 1, State: clustermap.NodeUp}}, Shards: []clustermap.Shard{{ID: 1, Nodes: []clustermap.NodeID{1}}},
	}}
	child := repairer{environment: &environment{term: &leadership.Term{Node: &leadership.Node{Router: router.New(fake, transport, fake)}}}}
	visitedCount := 0
	err := child.refreshLayouts(records, func(state.SegmentRecord) error {
		visitedCount++
		return chunkstore.ErrFull
	})
	if visitedCount != len(records) || !errors.Is(err, chunkstore.ErrFull) {
		t.Errorf("refreshLayouts visited %d layouts and returned %v, expected %d and ErrFull", visitedCount, err, len(records))
	}
}
