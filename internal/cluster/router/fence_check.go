package router

import (
	"context"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// WithFenceCheck returns a context whose writes call check after they have received a fence, and before
// they send it. An error of check ends the write without effect. Whoever invalidates what check
// reads, and then writes to the same key, thus knows that the write is applied by then or never.
// The checks of ctx still apply.
func WithFenceCheck(ctx context.Context, check func() error) context.Context {
	return addFenceCheck(ctx, check, false)
}

func addFenceCheck(ctx context.Context, check func() error, isForTarget bool) context.Context {
	outer := GetWriteOptions(ctx)
	return ChangeWriteOptions(ctx, func(options *WriteOptions) {
		options.needsBarrier = options.needsBarrier || isForTarget
		options.checkFence = func(isInternal bool) error {
			if err := outer.runFenceCheck(isInternal); err != nil || isInternal && isForTarget {
				return err
			}
			return check()
		}
	})
}

// WithTargetCheck is WithFenceCheck for a check that reads the keys of the write. A fence does not guard against the writes
// that were accepted before it, so check runs only once those are applied. It does not run for the pieces and the record of an upload.
func WithTargetCheck(ctx context.Context, check func() error) context.Context {
	return addFenceCheck(ctx, check, true)
}

// waitForBarrier follows the receipt of a fence of term. It returns false if the write needs a barrier, and node does not lead in term.
func (w *writeState) waitForBarrier(node *clustermap.Node, term uint64) (bool, error) {
	// The pieces of a large object are not its target.
	if !w.options.needsBarrier || tile.IsInternalBucket(w.write.Bucket) {
		return true, nil
	}
	clock, err := w.fetchFence(node, [][]byte{new(w.router.newTrailer(protocol.PurposeBarrier)).Append(nil)})
	if clock.term != 0 && clock.term != term {
		w.increaseBackoff()
	}
	return clock.term == term, err
}

// runFenceCheck takes whether the write is to an internal bucket.
func (o WriteOptions) runFenceCheck(isInternal bool) error {
	if o.checkFence == nil {
		return nil
	}
	return o.checkFence(isInternal)
}

// RunFenceCheck runs the checks of ctx for a change that has no fence of a shard, such as one of the cluster map.
func RunFenceCheck(ctx context.Context) error { return GetWriteOptions(ctx).runFenceCheck(false) }
