package shard

import (
	"slices"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// referenceList is the response of MethodSplitStep.
type referenceList []state.SegmentReference

// Encode returns the response's slices.
func (l referenceList) Encode() [][]byte { return [][]byte{codec.AppendSlice(nil, l)} }

// serveSplitStep serves MethodSplitStep. The response to StepBarrier is the child's references.
func (l *leader) serveSplitStep(_ caller, step *state.SplitOperation) (codec.Encodable, error) {
	if err := l.term.Sequencer.Commit(step); err != nil {
		return nil, err
	}
	var references referenceList
	current := l.term.State.GetRangeState()
	switch {
	case step.Step == state.StepReleaseReferences, step.Step == state.StepActivate && current.Phase != state.PhaseImporting && current.Depth > 0:
	case current.Phase != state.PhaseImporting || current.Attempt != step.Target.Attempt:
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", jobs.ErrAttemptReplaced)
	case step.Step == state.StepBeginImport:
		return references, l.term.ReadConfirmed(func() error { return jobs.DropRecords(l.term, tileindex.AllKeys, current.Attempt) })
	case step.Step == state.StepBarrier:
		return &references, l.term.ReadConfirmed(func() error {
			live, err := l.term.State.GetSegments().SelectAll(func(candidate *state.Segment) bool { return candidate.LiveBytes > 0 })
			if err != nil {
				return err
			}
			for _, referenced := range live {
				references = append(references, state.SegmentReference{Segment: referenced.Layout.ID, ReferencingShard: l.term.ID, Bytes: referenced.LiveBytes})
			}
			if l.term.State.GetRangeState().Attempt != current.Attempt {
				return protocol.NewError(protocol.StatusInvalid, "%v", jobs.ErrAttemptReplaced)
			}
			return nil
		})
	}
	return references, nil
}

// serveImport serves MethodImport.
func (l *leader) serveImport(_ caller, imported *state.ImportOperation) (codec.Encodable, error) {
	if _, _, err := l.term.Sequencer.Submit(imported, &sequencer.Submission{Payload: imported.Contents}); err != nil {
		return nil, err
	}
	if current := l.term.State.GetRangeState(); current.Attempt != imported.Attempt || current.Sequence < imported.Sequence {
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", jobs.ErrAttemptReplaced)
	}
	return nil, nil
}

// attributionRequest is the request of MethodAttribution.
type attributionRequest struct{ state.Operation }

// Decode reads what sendAttribution wrote.
func (r *attributionRequest) Decode(reader *wire.Reader) {
	switch r.Operation = state.ReadOperation(reader); r.Operation.(type) {
	case *state.InheritBudgetOperation, *state.InheritHistoryOperation, *state.GrowReferencesOperation, *state.AdoptOperation, *state.RestoreLimitsOperation:
	default:
		reader.Fail()
	}
}

// serveAttribution serves MethodAttribution.
func (l *leader) serveAttribution(_ caller, request *attributionRequest) (codec.Encodable, error) {
	return nil, l.jobs.CommitAttribution(request.Operation)
}

// serveSharedCompaction serves MethodCompactShared.
func serveSharedCompaction(l *leader, _ caller, request *jobs.SharedCompactionRequest) (codec.Encodable, error) {
	return l.jobs.CompactShared(request)
}

// serveBudgetRequest serves MethodTakeBudget.
func serveBudgetRequest(l *leader, _ caller, request *jobs.BudgetBytes) (codec.Encodable, error) {
	return l.jobs.GrantBudget(*request)
}

// layoutList is the response of MethodGetLayouts.
type layoutList []*segment.Layout

// Encode returns the response's slices.
func (l layoutList) Encode() [][]byte { return [][]byte{codec.AppendSlice(nil, l)} }

// getLayouts serves MethodGetLayouts.
func (l *leader) getLayouts(_ caller, query *jobs.SegmentIDs) (codec.Encodable, error) {
	layouts := make(layoutList, len(*query))
	return layouts, l.term.ReadConfirmed(func() error {
		err := l.jobs.VisitSegments(*query, func(index int, holder *state.Segment) {
			if holder != nil {
				layouts[index] = holder.Layout
			}
		})
		if index := slices.Index(layouts, nil); err == nil && index >= 0 {
			return protocol.NewError(protocol.StatusInvalid, "shard %d has no segment %v", l.term.ID, (*query)[index])
		}
		return err
	})
}
