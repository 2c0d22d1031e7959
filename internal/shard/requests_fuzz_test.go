package shard

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/state"
)

// FuzzDecodeRequests requires that no request between nodes causes a panic.
func FuzzDecodeRequests(f *testing.F) {
	f.Add((&state.CatalogOperation{Keys: []tile.RoutingKey{"key"}}).Append(nil))
	f.Add((&state.GrowReferencesOperation{References: []state.SegmentReference{{Bytes: 9}}}).Append(nil))
	f.Fuzz(func(_ *testing.T, input []byte) {
		for _, request := range []interface{ Decode(reader *wire.Reader) }{
			&catalogChange{}, &jobs.OrphanQuery{}, &jobs.SegmentIDs{}, &attributionRequest{}, &unregisterRequest{}, &catalog.PrefixQuery{},
		} {
			request.Decode(wire.NewReader(input))
		}
	})
}
