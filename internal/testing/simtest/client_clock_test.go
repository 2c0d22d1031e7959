package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// A Go client starts a put after the abandoned one's deadline. By its own clock, it has started before that.
func TestFastClientClockDoesNotHideItsPut(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		writer, created := r.newCaller("writer:1"), r.newTile(key, 100)
		created.Condition.IfAbsent = true
		r.Sleep(10 * time.Second)
		abandoned := newRemoteCaller(r.Main, time.Millisecond)
		r.Sleep(2 * minCallerTimeout)
		writer.process.SetClockRate(3)
		r.Network.SetExtraLatency("writer:1", 100*time.Millisecond)
		r.Require(getError(writer.client.Put(background, simcluster.Bucket, created)))
		gateway := r.Dial(r.Main, "gateway:1")
		_, err := gateway.Put(router.WithCaller(background, abandoned), simcluster.Bucket, r.newTile(key, 100))
		if !errors.Is(err, client.ErrRefused) {
			r.Fatalf("the abandoned put of the overwritten key %q returned %v, expected ErrRefused", key, err)
		}
	})
}
