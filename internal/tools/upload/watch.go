package upload

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	scanInterval = time.Second
	// After rescanInterval, a watch lists an uploaded pyramid again, and repeats a failed slide.
	rescanInterval = time.Minute
	// firstSweepDelay lets the history see the files of the directory again, before it forgets any.
	firstSweepDelay = time.Hour
)

// watchedSlide is what earlier scans have found of one version of a slide.
type watchedSlide struct {
	fingerprint uint64
	// Its directory is not listed before skippedUntil.
	skippedUntil time.Time
	// attempt is nil unless it is being uploaded.
	attempt  *slide
	failedAt time.Time
	// recordedAt is when the history has last noted its files.
	recordedAt time.Time
	// isStored means that an attempt has succeeded, and isWithheld that it has left out the marker. With isDeleted, that is final.
	isStored, isWithheld, isDeleted bool
	isReported                      bool
}

// isUploading takes the result of an attempt that has ended.
func (w *watchedSlide) isUploading() bool {
	if w == nil || w.attempt == nil {
		return false
	}
	select {
	case <-w.attempt.finished:
	default:
		return true
	}
	if w.isStored, w.isWithheld = w.attempt.getError() == nil, w.attempt.withheldReason != nil; !w.isStored {
		w.failedAt = time.Now()
	}
	w.isDeleted, w.attempt = w.attempt.isDeleted, nil
	return false
}

// watchRound is one scan of the directory. The uploads that it starts may outlast it.
type watchRound struct {
	*groupQueue
	previous, current map[string]*watchedSlide
	unfinished        unfinishedSet
}

// watchDirectory uploads each finished slide until ctx ends.
func (u *uploader) watchDirectory(ctx context.Context, root source) {
	var groups errgroup.Group
	defer func() { _ = groups.Wait() }() // Each error is one of a slide.
	queue := u.newGroupQueue(&groups, func(slides []*slide) error {
		err := u.uploadWatchedGroup(ctx, slides)
		if err != nil && ctx.Err() == nil {
			u.AddNotice("the upload of %q will be repeated: %v", slides[0].name, err)
		}
		for _, found := range slides {
			found.setError(err)
			close(found.finished)
		}
		return nil
	})
	sweepAt := time.Now().Add(firstSweepDelay)
	for previous := map[string]*watchedSlide{}; ; {
		round := &watchRound{groupQueue: queue, previous: previous, current: map[string]*watchedSlide{}}
		root.visitSlides(round.isSkipped, func(found *slide) bool {
			if !round.visitSlide(found) {
				round.unfinished.addSlide(found.name)
			}
			return ctx.Err() == nil
		})
		queue.startGroup()
		if previous = round.current; ctx.Err() == nil && time.Now().After(sweepAt) {
			u.history.removeExpiredEntries(time.Now())
			sweepAt = time.Now().Add(historyPeriod)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(scanInterval):
		}
	}
}

func (r *watchRound) isSkipped(location source) bool {
	known := r.previous[location.name]
	if known == nil || time.Now().After(known.skippedUntil) {
		return false
	}
	r.current[location.name] = known
	return true
}

// visitSlide starts the upload of found if that is due, and reports whether it needs none.
func (r *watchRound) visitSlide(found *slide) (isUploaded bool) {
	known := r.previous[found.name]
	if r.current[found.name] = known; known.isUploading() {
		return false
	}
	// Besides the evidence, two scans must agree: one alone is no snapshot.
	if known == nil || known.fingerprint != found.fingerprint {
		r.current[found.name] = &watchedSlide{fingerprint: found.fingerprint}
		return false
	}
	if time.Since(known.recordedAt) > historyPeriod && r.history.recordFiles(found.listTiles(), time.Now(), func(*file) bool { return false }) == nil {
		known.recordedAt = time.Now()
	}
	r.unfinished.withholdMarker(found)
	switch {
	case len(found.files) == 0 && found.getError() == nil:
		return len(found.temporaryPaths) == 0
	case known.isStored && !known.isWithheld:
		if found.isTree() && len(found.children) == 0 {
			known.skippedUntil = time.Now().Add(rescanInterval)
		}
		return !found.isBesideMarkedSlide
	case known.isStored && (known.isDeleted || found.withheldReason != nil || len(found.temporaryPaths) > 0) || time.Since(known.failedAt) < rescanInterval:
		return false
	}
	if err := r.checkFinished(found); err != nil && found.getError() == nil {
		if !known.isReported {
			r.AddNotice("waiting for %q: %v", found.name, err)
		}
		known.isReported = true
		return false
	} else if len(found.files) == 0 && found.getError() == nil {
		return true
	}
	known.attempt, found.finished = found, make(chan struct{})
	if known.failedAt.IsZero() {
		r.addSlide(found)
		return false
	}
	// A slide that fails again takes no others with it.
	r.startGroup()
	r.addSlide(found)
	r.startGroup()
	return false
}
