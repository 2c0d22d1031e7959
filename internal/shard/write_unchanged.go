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
	for index, outcome := range outcomes[:min(len(outcomes), len(request.Mutations))] {
		if outcome == protocol.OutcomeUnchanged {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return outcomes
	}
	items := make([]protocol.Item, len(indexes))
	indexError := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for position, index := range indexes {
			key := request.Mutations[index].Key
			items[position] = newItem(key, tileindex.ReadRecord(reader, tile.NewRoutingKey(request.Bucket, key)).Entry)
		}
	})
	indexError = cmp.Or(indexError, w.jobs.MarkLostItems(items))
	outcomes = slices.Clone(outcomes)
	for position, index := range indexes {
		item := &items[position]
		isLost, err := item.IsLost(), indexError
		if err == nil && item.Info.GetObjectSize() > item.Info.Size {
			isLost, err = w.service.Objects.IsObjectLost(request.Bucket, item.Key)
		}
		if isLost {
			outcomes[index] = state.GetDenial(request.Mutations[index].Protection)
		} else if err != nil || item.IsUnavailable() {
			outcomes[index] = protocol.OutcomeUnavailable
		}
	}
	return outcomes
}
