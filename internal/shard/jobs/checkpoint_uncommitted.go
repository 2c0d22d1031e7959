package jobs

import (
	"errors"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/stripe"
)

// A recovery uses the newest complete head, even if its writer has not committed it. Such a head names other
// segments than the committed one, so it must be ruled out before a free relies on the committed one alone.

// excludeUncommittedHeads returns the checkpoint that a recovery would use. It has the records of r.previous.
func (r *checkpointRun) excludeUncommittedHeads() (*checkpoint.Manifest, error) {
	if !r.previous.HasRecords() && r.rangeState.Depth == 0 {
		return r.previous, nil // No committed checkpoint has a tile of the shard.
	}
	headRun := &checkpointRun{environment: r.environment, checkpointPlan: checkpointPlan{previous: r.previous, cause: device.CauseCheckpoint}, lastNumber: r.lastNumber}
	err := headRun.commitRun(headRun.writeEmptyRun)
	if errors.Is(err, chunkstore.ErrFull) || errors.Is(err, stripe.ErrTooFewNodes) {
		return r.previous, r.checkNoLaterHead()
	}
	return headRun.manifest, err
}

// writeEmptyRun gives the checkpoint a head that supersedes all others. It replaces a last run of its own kind.
func (r *checkpointRun) writeEmptyRun() (*checkpoint.Manifest, error) {
	manifest := r.copyManifest(func(last checkpoint.Run) bool { return last.RecordCount == 0 && !last.HasMap })
	return r.newWriter(nil, r.storePart).Finish(manifest, checkpoint.Run{})
}

// checkNoLaterHead fails unless all capacity disks are searched, and none has a head after that of r.previous.
func (r *checkpointRun) checkNoLaterHead() error {
	finder := checkpoint.Finder{Scheduler: r.term.Scheduler, Transport: r.term.Transport}
	for _, node := range r.term.Maps.GetMap().Nodes {
		if node.State == clustermap.NodeUp {
			finder.Addresses = append(finder.Addresses, node.Address)
		} else if node.State != clustermap.NodeRemoved {
			return fmt.Errorf("node %d is not up, and may have an uncommitted checkpoint", node.ID)
		}
	}
	inventory, err := finder.ListChunks(r.term.ID)
	if err == nil && inventory.MayHaveLaterHead(r.previous) {
		return errors.New("the capacity disks may have an uncommitted checkpoint")
	}
	return err
}
