package shard

import (
	"errors"

	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// writeDirect serves rpc.MethodWriteDirect.
func (w *tileWriter) writeDirect(sender caller, request *protocol.WriteRequest) (codec.Encodable, error) {
	return w.serveWrite(sender, request, protocol.MaxDirectWriteBytes, func(write *state.WriteOperation, precondition *sequencer.WritePrecondition) (state.WriteResult, error) {
		finish, err := w.term.Replica.DeferHandover(w.term.Number, true)
		if err != nil {
			return state.WriteResult{}, err
		}
		defer finish()
		result, err := w.sealWrite(write, precondition)
		if err == nil && write.IsDetached {
			rpc.RecycleBody(sender.body)
		}
		return result, err
	})
}

// sealWrite commits a write whose puts go straight into stripes. What fills no stripe is staged.
func (w *tileWriter) sealWrite(write *state.WriteOperation, precondition *sequencer.WritePrecondition) (state.WriteResult, error) {
	defer w.uploads.lockKeys(w.term.Scheduler, precondition.Keys)()
	if result, isKnown, err := w.term.Sequencer.WaitForAttempt(precondition); isKnown || err != nil {
		return result, err
	}
	if _, err := w.term.Sequencer.FindAttemptOrRejection(precondition); err != nil {
		return state.WriteResult{}, err
	}
	// A stale marker would otherwise be refused only after its write's stripes are stored.
	if err := (markerWriter{w}).prepareMarkers(write, precondition, true); err != nil {
		return state.WriteResult{}, err
	}
	if err := dropFailedPuts(w.term, write, precondition); err != nil {
		return state.WriteResult{}, err
	}
	stripes, err := leadership.RunWhileLeading(w.term, func() ([]*jobs.WrittenStripe, error) { return w.jobs.WriteDirectStripes(write, precondition.Keys) })
	if err != nil {
		return state.WriteResult{}, err
	}
	result, isDuplicate, err := w.submitWrite(write, precondition)
	w.jobs.FinishDirectStripes(stripes, !isDuplicate && (err == nil || errors.Is(err, sequencer.ErrInterrupted)))
	return result, err
}
