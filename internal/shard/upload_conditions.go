package shard

import (
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// dropFailedPuts removes the contents of the puts whose conditions will fail, so that no stripe has
// them. The write must have passed precheck.
//
// Once the writes that were accepted before it are applied, the index has the state that the write
// will be applied to: any later change of its keys makes its fence stale.
func dropFailedPuts(p *proposer, write *writeOperation, checked *guard) error {
	if checked.isOverwrite {
		return nil
	}
	for _, earlier := range p.listUnfinished() {
		if earlier.guard != nil && earlier.guard.sequence <= checked.lastChangeSequence {
			earlier.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
		}
	}
	cells := make(map[tile.RoutingKey]*cell, len(checked.keys))
	err := p.machine.readIndex(allKeys, func(index *indexReader) {
		for _, key := range slices.Sorted(slices.Values(checked.keys)) {
			cells[key] = new(readCell(index, key))
		}
	})
	if err != nil {
		return err
	}
	// The request keeps its own mutations, for resolveConflict.
	write.mutations = slices.Clone(write.mutations)
	for index, key := range checked.keys {
		mutation, target := &write.mutations[index], cells[key]
		switch {
		case checkCondition(mutation, target) != protocol.OutcomeOK:
			if mutation.Kind == protocol.MutationPut {
				*mutation = newFailingPut(mutation.Key, target)
			}
		case mutation.Kind == protocol.MutationPut:
			target.exists, target.entry.info = true, mutation.Info
		case mutation.Kind == protocol.MutationDelete:
			target.exists = false
		}
	}
	return nil
}

// newFailingPut returns an empty put with the outcome of any failed condition on target: not found
// if it does not exist, and condition failed otherwise.
func newFailingPut(key string, target *cell) protocol.Mutation {
	failing := protocol.Mutation{Kind: protocol.MutationPut, Key: key, Condition: protocol.ConditionMD5, ExpectedMD5: target.entry.info.MD5}
	failing.ExpectedMD5[0]++
	return failing
}
