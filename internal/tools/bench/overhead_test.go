package bench

import (
	"context"
	"sync"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/tools/bench/target"
)

// nullTarget acknowledges every put without storing it.
type nullTarget struct{ target.Target }

func (nullTarget) CreateBucket(context.Context) error { return nil }

func (nullTarget) PutTiles(_ context.Context, _ []client.Tile, _ bool, errs []error) { clear(errs) }

func (nullTarget) GetTiles(_ context.Context, keys []string, visit func(int, []byte, error)) {
	for index := range keys {
		visit(index, nil, client.ErrRefused)
	}
}

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// copyingTarget returns a copy of each tile, so that verification compares every byte.
type copyingTarget struct{ *fakeTarget }

func (c copyingTarget) GetTiles(_ context.Context, keys []string, visit func(int, []byte, error)) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	for index, key := range keys {
		visit(index, append(buffer[:0], c.tiles[key]...), nil)
	}
}

// BenchmarkGenerator reports the generator's own CPU time for each 6 KB tile. A get includes the
// target's map lookup and copy.
func BenchmarkGenerator(b *testing.B) {
	const dataFlags = " --tile-size 0 --slide-tiles 30000 --size 1GB --duration 3s --verify none"
	preloaded := newFakeTarget()
	requireSuccess(b, preloaded, "verify"+dataFlags)
	for _, test := range []struct {
		flags string
		store target.Target
	}{
		{"put --mode single --rate 180000", nullTarget{}},
		{"put --mode batch --rate 1000000", nullTarget{}},
		{"get --mode batch --rate 1000000 --preloaded --cold", copyingTarget{preloaded}},
	} {
		b.Run(test.flags, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(requireSuccess(b, test.store, test.flags+dataFlags).GeneratorCPUPerTile, "cpu-us/tile")
			}
		})
	}
}
