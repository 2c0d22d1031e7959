package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// layoutBlocker fails a referencing shard's requests for layouts while isBlocking is set.
type layoutBlocker struct {
	rpc.Transport
	isBlocking *bool
}

func (b layoutBlocker) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if *b.isBlocking && method == rpc.MethodGetLayouts {
		return nil, rpc.RemoteError(errInjected.Error())
	}
	return b.Transport.Call(ctx, address, method, timeout, body...)
}

// The chunk looks healthy to the referencing shard from the return of its node until that frees it.
func TestReferencingShardLearnsOfAReplacedChunkThatReturns(t *testing.T) {
	isBlocking := false
	options := simcluster.Options{NodeCount: 15, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = 200, layoutBlocker{config.Transport, &isBlocking}
	}}
	runScenario(t, options, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 260)...))
		r.waitForEvent("shard has split")
		r.WaitUntilHealthy()
		// The parent is on the first five machines, and the child on the last five.
		others := r.Machines[5:10]
		absent := others[slices.IndexFunc(others, func(machine *simcluster.Machine) bool {
			return slices.ContainsFunc(r.listChunks(machine), func(chunk chunkstore.FoundChunk) bool { return !checkpoint.IsPart(chunk.ID.Segment) })
		})]
		isBlocking = true
		absent.Process.Pause()
		r.waitForEvent("finished a job: repair")
		r.waitForEvent("background job failed and will be retried: layout refresh")
		absent.Process.Resume()
		r.Sleep(3 * time.Second)
		isBlocking = false
		r.waitForEvent("freed orphan chunks")
		r.waitForEvent("finished a job: layout refresh")
	})
}
