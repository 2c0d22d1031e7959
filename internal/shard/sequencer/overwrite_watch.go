package sequencer

import (
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// OverwriteWatch waits for the next overwrite that supersedes a refused write of one key.
type OverwriteWatch struct {
	// Once Done is set, Outcome is that of the write just before the overwrite.
	Done    sched.Event
	Outcome protocol.Outcome

	refused  *WritePrecondition
	mutation *protocol.Mutation
}

// WatchOverwrites starts a watch for a write that has had a final refusal. stop ends it.
func WatchOverwrites(mutation *protocol.Mutation, refused *WritePrecondition, current *Sequencer) (watch *OverwriteWatch, stop func()) {
	watch = &OverwriteWatch{refused: refused, mutation: mutation}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	// The outcomes of the others depend on more than a state.ReplacedTile.
	if mutation.Kind != protocol.MutationSetAttributes && mutation.Protection == protocol.ProtectionNone {
		current.watches = append(current.watches, watch)
	}
	return watch, func() {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.watches = slices.DeleteFunc(current.watches, func(other *OverwriteWatch) bool { return other == watch })
	}
}

// notifyWatches resolves the watches that an applied write supersedes. Only one conditional write of a key can
// succeed just before it. It requires the mutex.
func (p *Sequencer) notifyWatches(finished *Submission) {
	write, isWrite := finished.applied.(*state.WriteOperation)
	var claimedIndexes []int
	for _, watch := range p.watches {
		if !isWrite || watch.Done.IsSet() || !p.supersedes(finished.Precondition, watch.refused) {
			continue
		}
		index := slices.Index(finished.Precondition.Keys, watch.refused.Keys[0])
		if write.GetReplaced(index).IsIndexed && state.NeedsDetails(watch.mutation) {
			continue
		}
		var replaced tileindex.Record
		replaced.Exists, replaced.Entry.Info.MD5 = write.GetReplaced(index).Exists, write.GetReplaced(index).MD5
		outcome := state.CheckCondition(watch.mutation, &replaced)
		if !watch.refused.IsOverwrite && outcome == protocol.OutcomeOK {
			if slices.Contains(claimedIndexes, index) {
				continue
			}
			claimedIndexes = append(claimedIndexes, index)
		}
		watch.Outcome = outcome
		watch.Done.Set()
	}
}
