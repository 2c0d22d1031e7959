package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
)

// This file has steps 2 to 4 of a split; see split.go.

// splitCopy is one attempt to fill the children.
type splitCopy struct {
	*environment
	splitter *Splitter
	attempt  codec.SplitAttempt
	// children is in key order, and keys is the union of their ranges.
	children []*childCopy
	keys     tile.Range

	// The runner's lock guards these.
	changedKeys map[tile.RoutingKey]struct{}
	isOverrun   bool
}

func (s *splitCopy) noteChange(key tile.RoutingKey) {
	if s.keys.Contains(key.GetTileKey()) {
		if s.isOverrun = s.isOverrun || len(s.changedKeys) >= maxChangedKeys; !s.isOverrun {
			s.changedKeys[key] = struct{}{}
		}
	}
}

// newSplitCopy begins the next attempt. The caller holds the runner's lock.
func (s *Splitter) newSplitCopy(children []clustermap.Shard) *splitCopy {
	s.attemptCount++
	created := &splitCopy{
		environment: s.environment, splitter: s, attempt: codec.SplitAttempt{Term: s.term.GetInheritedTerm(), Index: s.attemptCount},
		keys:        tile.Range{Start: children[0].Range.Start, End: children[len(children)-1].Range.End},
		changedKeys: map[tile.RoutingKey]struct{}{},
	}
	for _, child := range children {
		target := state.RangeState{Keys: child.Range, Depth: s.state.GetRangeState().Depth + 1, Phase: state.PhaseImporting, Peer: s.term.ID, Attempt: created.attempt}
		created.children = append(created.children, &childCopy{environment: s.environment, parent: created, childID: child.ID, target: target, sentSegments: map[chunkstore.SegmentID]struct{}{}})
	}
	return created
}

// visitChildren calls visit for all children in parallel.
func (s *splitCopy) visitChildren(visit func(child *childCopy) error) error {
	return sequencer.VisitInParallel(s.term.Scheduler, s.children, len(s.children), visit)
}

// run is steps 2 to 5.
func (s *splitCopy) run() error {
	defer s.splitter.pacer.release()
	if err := s.checkControlGroup(); err != nil {
		return err
	}
	startedAt := s.term.Now()
	if err := s.splitter.sealer.sealUrgentTiles(); err != nil {
		return err
	}
	s.waitForSeals()
	if err := s.runner.waitUntil(func() bool { return s.runner.countRunning(jobSlideRecords, jobSlideIndex, jobHistoryExpiry) == 0 }); err != nil {
		return err
	}
	defer s.Details.SuspendBlockMoves()()
	if err := s.expandBoundaryBlocks(); err != nil {
		return err
	}
	if err := s.visitChildren((*childCopy).copyRange); err != nil {
		return err
	}
	if err := s.prepareFinalCopy(); err != nil {
		return err
	}
	if err := s.checkControlGroup(); err != nil {
		return err
	}
	handoff := &sched.Event{}
	s.splitter.handoff.Store(handoff)
	defer handoff.Set()
	copiedAt := s.term.Now()
	if err := s.handOff(); err != nil {
		return err
	}
	s.splitter.pacer.release()
	if err := s.splitter.publishChildren(); err != nil {
		return err
	}
	handoff.Set()
	s.term.Logger.Info("shard has split", "shard", s.term.ID, "child_count", len(s.children), "copy_time", copiedAt-startedAt, "handoff_time", s.term.Now()-copiedAt)
	return s.splitter.finishSplit()
}

// prepareFinalCopy leaves few changed keys, and no seal that would relocate further ones. The pause of the seals is
// limited, because the children may need the journal space that they free.
func (s *splitCopy) prepareFinalCopy() error {
	limit := finalChangeCount * len(s.children)
	if err := s.copyChanges(limit); err != nil {
		return err
	}
	s.runner.lock()
	s.splitter.sealer.postponedUntil = s.term.Now() + 2*maxSealWait
	s.runner.unlock()
	s.waitForSeals()
	return s.copyChanges(limit)
}

// checkControlGroup fails unless the control group has a quorum. Without one, no map could
// name the children after a handoff, and their keys would be unavailable.
func (s *splitCopy) checkControlGroup() error {
	_, err := s.term.Maps.RefreshMap(context.Background())
	return err
}

// waitForSeals lets the running seals finish. The tiles that they relocate after the copy has read
// them would be sealed again by a child, and leave dead space for the parent to compact.
func (s *splitCopy) waitForSeals() {
	for deadline := s.term.Now() + maxSealWait; s.term.Now() < deadline; {
		s.runner.lockShared()
		isWaiting := s.splitter.sealer.areSealsPostponed() && s.runner.countRunning(jobSealPlan, jobSeal) > 0
		s.runner.unlockShared()
		if !isWaiting || s.term.Sleep(sequencer.AdmissionRetryDelay) != nil {
			return
		}
	}
}

// handOff is steps 3 and 4.
func (s *splitCopy) handOff() error {
	parent := s.state.GetRangeState()
	parent.Keys.End, parent.Phase, parent.Peer, parent.Attempt = s.keys.Start, state.PhaseHandingOff, s.children[0].childID, s.attempt
	s.term.Sequencer.RestrictRange(&parent.Keys)
	defer s.term.Sequencer.RestrictRange(nil)
	if err := s.term.CommitWithRetry(&state.SplitOperation{Step: state.StepBarrier}, nil); err != nil {
		return err
	}
	if err := s.copyChanges(0); err != nil {
		return err
	}
	err := s.visitChildren(func(child *childCopy) (err error) {
		if err := s.term.Index.ExportSpanningSlides(child.target.Keys, child.sendExport); err != nil {
			return err
		}
		if err := child.waitForImport(); err != nil {
			return err
		}
		if err := child.copyHistory(true); err != nil {
			return err
		}
		if err := child.copyRestoreLimits(); err != nil {
			return err
		}
		child.references, err = callSplitStep(s.term, child.childID, &state.SplitOperation{Step: state.StepBarrier, Target: child.target})
		return err
	})
	if err != nil {
		return err
	}
	s.runner.lockShared()
	isComplete := len(s.changedKeys) == 0 && !s.isOverrun
	s.runner.unlockShared()
	if !isComplete {
		return errors.New("tiles kept moving during the final copy")
	}
	step := &state.SplitOperation{Step: state.StepHandOff, Target: parent}
	for _, child := range s.children {
		// The apply of a reference to an unknown segment would end every replica's process.
		for _, reference := range child.references {
			if _, isSent := child.sentSegments[reference.Segment]; !isSent {
				return fmt.Errorf("child %d refers to segment %v, which this attempt has not sent", child.childID, reference.Segment)
			}
		}
		step.References = append(step.References, child.references...)
	}
	return s.term.CommitWithRetry(step, nil)
}

// visitKeySlices calls visit with the index's keys in a range and then with those of their versions, one bounded slice at a time.
func visitKeySlices(term *leadership.Term, keys tile.Range, includesIndexed bool, visit func(keys []tile.RoutingKey) error) error {
	for whole := keys; ; {
		var slice []tile.RoutingKey
		err := term.Index.Read(keys, func(index *tileindex.Reader) {
			if !includesIndexed {
				index.IgnoreIndexedTiles()
			}
			for isValid := index.Seek(keys.Start); isValid && len(slice) < importSliceCount; isValid = index.Next() {
				slice = append(slice, index.GetKey())
			}
		})
		if err != nil {
			return err
		} else if len(slice) == 0 {
			return visitVersionSlices(term.Index, whole, includesIndexed, visit)
		}
		keys.Start = slice[len(slice)-1] + "\x00"
		if err := errors.Join(term.Sleep(0), visit(slice)); err != nil {
			return err
		}
	}
}

// copyChanges copies changed keys until at most limit are left, in at most maxCatchUpRounds rounds.
func (s *splitCopy) copyChanges(limit int) error {
	for range maxCatchUpRounds {
		s.runner.lock()
		changed, isOverrun := s.changedKeys, s.isOverrun
		isDone := len(changed) <= limit
		if !isDone {
			s.changedKeys = map[tile.RoutingKey]struct{}{}
		}
		s.runner.unlock()
		if isOverrun {
			return fmt.Errorf("more than %d keys changed during the copy", maxChangedKeys)
		}
		if isDone {
			break
		}
		keys := slices.Sorted(maps.Keys(changed))
		if err := s.visitChildren(func(child *childCopy) error { return child.copyOwnKeys(keys) }); err != nil {
			return err
		}
	}
	return nil
}
