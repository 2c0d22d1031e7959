package ordering

import (
	"errors"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
)

// The tiles of an upload that may be abandoned hide the earlier changes of their slide from CheckLateMarker. So a leader
// makes that check before them, and keeps its result. That result is lost with its term, so the marker of an upload
// that may have changed the slide under an earlier leader is refused too.

// maxRefusedUploadCount bounds refusedUploads.
const maxRefusedUploadCount = 1 << 14

// uploadedSlide is a slide, and the Signature.SignedAt of a call that uploads to it.
type uploadedSlide struct {
	slide    tile.RoutingKey
	signedAt int64
}

// refusedUploads has the start of each call whose marker is refused.
type refusedUploads struct {
	mutex     sync.Mutex
	startedAt map[uploadedSlide]time.Duration
}

func (r *refusedUploads) addUpload(upload *sequencer.WritePrecondition, slide tile.RoutingKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startedAt == nil || len(r.startedAt) >= maxRefusedUploadCount {
		r.startedAt = map[uploadedSlide]time.Duration{}
	}
	r.startedAt[uploadedSlide{slide, upload.Signature.SignedAt}] = upload.GetStartedAt()
}

func (r *refusedUploads) hasUpload(upload *sequencer.WritePrecondition, slide tile.RoutingKey) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startedAt, isRefused := r.startedAt[uploadedSlide{slide, upload.Signature.SignedAt}]
	return isRefused && (upload.GetStartedAt()-startedAt).Abs() <= ownChangeMargin
}

// NoteLateUpload precedes each write of an upload that may be abandoned to slide, whose marker is in this shard.
func (o *Orderer) NoteLateUpload(upload *sequencer.WritePrecondition, slide tile.RoutingKey) error {
	changedAt, hasRecord, err := o.term.Index.FindChangeTime(slide)
	since, latest := getAbandonedAfter(upload), upload.GetStartedAt()-ownChangeMargin
	switch {
	// The times of a write with a fence of another term are on another clock, and that write is rejected.
	case err != nil || upload.Call.HasTicket || upload.Fence.Term != o.term.Number:
		return err
	case !hasRecord:
		// changedAt may be that of any other slide, so it counts only if this one has tiles of an earlier term.
		var isKnown bool
		if isKnown, err = o.checkChangedKeys(upload, slide); !isKnown && o.hasTiles(slide) {
			err = o.checkChangeTime(o.term.BoundInheritedChange(changedAt), since, latest)
		}
	default:
		// The later writes of the call follow its own change, and end here.
		if err = o.checkChangeTime(changedAt, since, latest); errors.Is(err, sequencer.ErrDelayed) {
			err = o.CheckLateMarker(upload, slide, 0, true)
		}
	}
	if !errors.Is(err, sequencer.ErrDelayed) {
		return err
	}
	o.refusedUploads.addUpload(upload, slide)
	return nil
}

// hasTiles is true after an error.
func (o *Orderer) hasTiles(slide tile.RoutingKey) (isFound bool) {
	keys := tileindex.GetLocalityRange(slide)
	err := o.term.Index.Read(keys, func(entries *tileindex.Reader) { isFound = entries.Seek(keys.Start) })
	return isFound || err != nil
}

// CheckHiddenChanges is CheckLateMarker for the changes that the tiles of the marker's upload may have hidden.
// remoteInheritedAt is the last change that the leader of another part has from an earlier term, in Unix milliseconds, or 0.
func (o *Orderer) CheckHiddenChanges(marker *sequencer.WritePrecondition, slide tile.RoutingKey, remoteInheritedAt int64) error {
	if !marker.MayBeAbandoned() || marker.Call.HasTicket {
		return nil
	} else if o.refusedUploads.hasUpload(marker, slide) {
		return sequencer.ErrDelayed
	}
	changedAt, _, err := o.term.Index.FindChangeTime(slide)
	if err != nil {
		return err
	}
	since := max(getAbandonedAfter(marker), marker.GetStartedAt()-ownChangeMargin)
	return o.checkChangeTime(max(o.term.BoundInheritedChange(changedAt), remoteInheritedAt), since, o.term.Now()+maxClusterTimeError)
}
