package shard

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// checkUnchangedPuts returns outcomes without a success for any protected put that has kept an unreadable tile. Such a
// put is denied if the content is lost, and has protocol.OutcomeUnavailable if it may return.
func (w *tileWriter) checkUnchangedPuts(request *protocol.WriteRequest, outcomes []protocol.Outcome) []protocol.Outcome {
	var indexes []int
	var keys []string
	for index, outcome := range outcomes[:min(len(outcomes), len(request.Mutations))] {
		if outcome == protocol.OutcomeUnchanged {
			indexes, keys = append(indexes, index), append(keys, request.Mutations[index].Key)
		}
	}
	if len(indexes) == 0 {
		return outcomes
	}
	outcomes = slices.Clone(outcomes)
	for position, readability := range w.checkReadability(request.Bucket, keys) {
		if index := indexes[position]; readability == protocol.OutcomeLost {
			outcomes[index] = state.GetDenial(request.Mutations[index].Protection)
		} else if readability != protocol.OutcomeOK {
			outcomes[index] = readability
		}
	}
	return outcomes
}

// checkReadability returns protocol.OutcomeLost, OutcomeUnavailable or OutcomeOK for each key.
func (w *tileWriter) checkReadability(bucket string, keys []string) []protocol.Outcome {
	items := make([]protocol.Item, len(keys))
	indexError := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for index, key := range keys {
			items[index] = newItem(key, tileindex.ReadRecord(reader, tile.NewRoutingKey(bucket, key)).Entry)
		}
	})
	indexError = cmp.Or(indexError, w.jobs.MarkLostItems(items))
	outcomes := make([]protocol.Outcome, len(keys))
	for index := range items {
		item := &items[index]
		isLost, err := item.IsLost(), indexError
		if err == nil && item.Info.GetObjectSize() > item.Info.Size {
			isLost, err = w.service.Objects.IsObjectLost(bucket, item.Key)
		}
		if isLost {
			outcomes[index] = protocol.OutcomeLost
		} else if err != nil || item.IsUnavailable() {
			outcomes[index] = protocol.OutcomeUnavailable
		}
	}
	return outcomes
}
