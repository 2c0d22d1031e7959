package ordering

import (
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
)

const (
	// maxComparedChangeCount bounds the last changes of a slide that are compared with a late marker.
	maxComparedChangeCount = 256
	// A change that is dated over maxClusterTimeError in the future has its time from wrong clocks.
	maxClusterTimeError = time.Minute
	// Another node may date the change of a call ownChangeMargin before the start of that call.
	ownChangeMargin = 250 * time.Millisecond
)

// CheckLateMarker returns sequencer.ErrDelayed if a marker that may be abandoned would complete a change of slide that
// started after its caller gave up. remoteChangedAt is the last change in other shards, in Unix milliseconds, or 0.
// isUpload means that the marker's own call may have changed the slide since its start.
func (o *Orderer) CheckLateMarker(marker *sequencer.WritePrecondition, slide tile.RoutingKey, remoteChangedAt int64, isUpload bool) error {
	if !marker.MayBeAbandoned() || marker.Call.HasTicket {
		return nil
	}
	isKnown, err := o.checkChangedKeys(marker, slide)
	var localChangedAt int64
	if !isKnown {
		localChangedAt, _, err = o.term.Index.FindChangeTime(slide)
	}
	if err != nil {
		return err
	}
	return o.checkChangeTime(max(localChangedAt, remoteChangedAt), getAbandonedAfter(marker), o.getLatestOtherChange(marker, isUpload))
}

// CheckImagePart is CheckLateMarker for part, which is the descriptor or a named directory of the marker's slide.
func (o *Orderer) CheckImagePart(marker *sequencer.WritePrecondition, part tile.RoutingKey, isUpload bool) error {
	if part.GetLocality() != part {
		marker.Keys = []tile.RoutingKey{part}
		return o.checkLateWrite(&Write{WritePrecondition: marker})
	}
	isKnown, err := o.checkChangedKeys(marker, part)
	if !isKnown {
		// The bound of FindChangeTime would let the changes of other directories refuse each marker of a slow clock.
		var described tileindex.SlidePart
		keys := tileindex.GetLocalityRange(part)
		if err = o.term.Index.ReadSlides(keys, func(reader *tileindex.SlideReader) { described = reader.DescribePart(part, keys, false) }); err == nil {
			err = o.checkChangeTime(described.ChangedAt, getAbandonedAfter(marker), o.getLatestOtherChange(marker, isUpload))
		}
	}
	if errors.Is(err, tileindex.ErrSlidesUnknown) {
		return nil
	} else if err != nil || !isUpload {
		return err
	}
	return o.CheckHiddenChanges(marker, part, 0)
}

// getLatestOtherChange returns the local time from which a change may be by the marker's own call, or is dated by wrong clocks.
func (o *Orderer) getLatestOtherChange(marker *sequencer.WritePrecondition, isUpload bool) time.Duration {
	if isUpload {
		return marker.GetStartedAt() - ownChangeMargin
	}
	return o.term.Now() + maxClusterTimeError
}

// getAbandonedAfter returns the earliest time at which the caller of write may have given up.
func getAbandonedAfter(write *sequencer.WritePrecondition) time.Duration {
	since := sched.Forever
	if write.Timing.IsLate {
		since = write.Timing.Deadline
	}
	if write.Signature.IsOld() {
		since = min(since, write.GetSignedAfter())
	}
	return since
}

// checkChangedKeys compares marker with the last changes of slide. Unless isKnown, this leader has none, and may have missed one.
func (o *Orderer) checkChangedKeys(marker *sequencer.WritePrecondition, slide tile.RoutingKey) (isKnown bool, err error) {
	keys, unchangedSince := sequencer.SlideFences{Sequencer: o.term.Sequencer}.ListChangedKeys(slide, maxComparedChangeCount)
	if len(keys) == 0 {
		return unchangedSince <= getAbandonedAfter(marker), nil
	}
	overwrite := *marker
	overwrite.Keys, overwrite.IsOverwrite = keys, false
	return true, o.checkLateWrite(&Write{WritePrecondition: &overwrite})
}

// checkChangeTime returns sequencer.ErrDelayed if changedAt, in Unix milliseconds or 0, is between the local times since and
// latest. This leader has no position of such a change, so only the cluster time dates it.
func (o *Orderer) checkChangeTime(changedAt int64, since, latest time.Duration) error {
	if changedAt == 0 {
		return nil
	}
	now, err := o.term.ReadClusterTime()
	if localTime := o.term.Now() - now.Timestamp.Sub(time.UnixMilli(changedAt)); err == nil && since < localTime && localTime < latest {
		return sequencer.ErrDelayed
	}
	return err
}
