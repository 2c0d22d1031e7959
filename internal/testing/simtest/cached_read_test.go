package simtest

import (
	"bytes"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestDeposedLeaderServesNoCachedTile(t *testing.T) {
	options := simcluster.Options{Configure: func(config *node.Config) { config.PayloadCacheSize = 1 << 20 }}
	runScenario(t, options, func(r *trial) {
		const key = "slide/0"
		old, replacement, reader := r.newTile(key, 100), r.newTile(key, 100), r.newCaller("reader:1")
		r.Require(reader.putTiles(background, old))
		deposed := r.findPlacement(tile.NewRoutingKey(simcluster.Bucket, key))[0]
		deposed.Process.Pause()
		r.isolateMachines(deposed)
		r.Require(r.observer.putTiles(background, replacement))
		r.World.After(10*time.Millisecond, deposed.Process.Resume)
		data, _, err := reader.client.Get(background, simcluster.Bucket, key)
		if r.Require(err); !bytes.Equal(data, replacement.Data) {
			r.Fatalf("a read after the overwrite returned the old tile")
		}
		r.Network.Heal()
	})
}
