package upload

import (
	"context"
	"errors"
	"time"
)

const (
	scanInterval = time.Second
	// After rescanInterval, a watch lists an uploaded pyramid again, and repeats a failed slide.
	rescanInterval = time.Minute
)

// watchedSlide is what earlier scans have found of one version of a slide.
type watchedSlide struct {
	fingerprint uint64
	scannedAt   time.Time
	attemptedAt time.Time
	isUploaded  bool
	isReported  bool
}

// watchDirectory uploads each finished slide until ctx ends.
func (u *uploader) watchDirectory(ctx context.Context, root source) {
	for previous := map[string]*watchedSlide{}; ; {
		current, attempts := map[string]*watchedSlide{}, []*slide(nil)
		err := u.uploadTree(ctx, root, func(pyramid source) bool {
			known := previous[pyramid.name]
			current[pyramid.name] = known
			return known != nil && known.isUploaded && time.Since(known.scannedAt) < rescanInterval
		}, func(found *slide) bool {
			known, fingerprint := previous[found.name], found.computeFingerprint()
			// Besides the evidence, two scans must agree: one alone is no snapshot.
			if known == nil || known.fingerprint != fingerprint {
				current[found.name] = &watchedSlide{fingerprint: fingerprint}
				return false
			}
			current[found.name], known.scannedAt = known, time.Now()
			if known.isUploaded || time.Since(known.attemptedAt) < rescanInterval || len(found.files) == 0 && found.getError() == nil {
				return false
			}
			if err := u.checkFinished(found); err != nil && found.getError() == nil {
				if !known.isReported {
					u.AddNotice("waiting for %q: %v", found.name, err)
				}
				known.isReported = true
				return false
			}
			known.attemptedAt, attempts = time.Now(), append(attempts, found)
			return true
		})
		for _, found := range attempts {
			current[found.name].isUploaded = err == nil && found.getError() == nil
		}
		if err == nil {
			previous = current
		} else if ctx.Err() == nil {
			u.AddNotice("the upload will be repeated: %v", errors.Unwrap(err))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(scanInterval):
		}
	}
}
