package shard

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/object"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// A restore replaces a live tile only by a content that is known to be readable. A key without a tile has nothing to lose, so
// it also gets a content whose nodes are away, and is as unreadable as a live tile until they return.

// maxCheckedObjectCount bounds the large objects whose pieces one request checks, and objectCheckConcurrency those at a time.
const maxCheckedObjectCount, objectCheckConcurrency = 128, 16

// markUnreadableStates sets IsLost or IsUnknown in the steps of plan. It may lower the plan's end.
func (w restorer) markUnreadableStates(plan *restorePlan) error {
	clusterMap := w.term.Maps.GetMap()
	outcomes, err := w.checkPastContents(plan)
	if err != nil {
		return err
	}
	isAway := func(node clustermap.Node) bool {
		return node.State != clustermap.NodeUp && node.State != clustermap.NodeRemoved || node.State == clustermap.NodeUp && node.IsRebuilding
	}
	mayReturn := slices.ContainsFunc(clusterMap.Nodes, isAway) || slices.ContainsFunc(w.term.Maps.GetMap().Nodes, isAway)
	for index := range plan.steps {
		if step := &plan.steps[index]; outcomes[index] == protocol.OutcomeLost && !mayReturn {
			step.past.IsLost = true
		} else if outcomes[index] != protocol.OutcomeOK && step.live.Exists {
			step.past.IsUnknown = true
		}
	}
	return nil
}

// checkPastContents returns protocol.OutcomeLost, OutcomeUnavailable or OutcomeOK for each step that remains in plan.
func (w restorer) checkPastContents(plan *restorePlan) ([]protocol.Outcome, error) {
	items, uploads := make([]protocol.Item, len(plan.steps)), map[int]object.Upload{}
	var objectIndexes []int
	for index := range plan.steps {
		step := &plan.steps[index]
		if step.past.Holder == "" || step.getAction() != protocol.RestorePut {
			continue
		}
		if info := &step.past.Info; info.GetObjectSize() > info.Size {
			if len(objectIndexes) == maxCheckedObjectCount {
				plan.limitEnd(step.live.Key)
				plan.steps = plan.steps[:index]
				break
			}
			bucket, key := step.live.Key.Split()
			manifest, _ := tile.SplitManifest(info.Attributes)
			objectIndexes, uploads[index] = append(objectIndexes, index), object.Upload{Bucket: bucket, Key: key, ID: tile.GetUploadID(manifest)}
		} else if step.past.Location.IsSealed() {
			items[index] = newItem("", tileindex.Entry{Location: step.past.Location, Info: *info})
		}
	}
	failures := append(make([]error, len(objectIndexes)), w.jobs.MarkLostItems(items))
	outcomes := make([]protocol.Outcome, len(items))
	for index := range items {
		if items[index].IsLost() {
			outcomes[index] = protocol.OutcomeLost
		} else if items[index].IsUnavailable() {
			outcomes[index] = protocol.OutcomeUnavailable
		}
	}
	sched.RunLimited(w.term.Scheduler, len(objectIndexes), objectCheckConcurrency, func(position int) {
		index := objectIndexes[position]
		outcomes[index], failures[position] = w.service.Objects.CheckPieces(uploads[index])
	})
	return outcomes, cmp.Or(failures...)
}
