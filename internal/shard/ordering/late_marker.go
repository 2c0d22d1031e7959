package ordering

import (
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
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
	since := sched.Forever
	if marker.Timing.IsLate {
		since = marker.Timing.Deadline
	}
	if marker.Signature.IsOld() {
		since = min(since, marker.GetSignedAfter())
	}
	keys, unchangedSince := sequencer.SlideFences{Sequencer: o.term.Sequencer}.ListChangedKeys(slide, maxComparedChangeCount)
	var localChangedAt int64
	var err error
	if len(keys) > 0 {
		overwrite := *marker
		overwrite.Keys, overwrite.IsOverwrite = keys, false
		err = o.checkLateWrite(&Write{WritePrecondition: &overwrite})
	} else if unchangedSince > since {
		localChangedAt, err = o.term.Index.FindChangeTime(slide)
	}
	changedAt := max(localChangedAt, remoteChangedAt)
	if err != nil || changedAt == 0 {
		return err
	}
	// This leader has no position of such a change, so only the cluster time dates it.
	now, err := o.term.ReadClusterTime()
	latest := o.term.Now() + maxClusterTimeError
	if isUpload {
		latest = marker.GetStartedAt() - ownChangeMargin
	}
	if localTime := o.term.Now() - now.Timestamp.Sub(time.UnixMilli(changedAt)); err == nil && since < localTime && localTime < latest {
		return sequencer.ErrDelayed
	}
	return err
}
