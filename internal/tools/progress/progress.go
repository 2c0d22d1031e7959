// Package progress counts and displays the files of an import, an export or an upload.
package progress

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
)

// Summary counts the files of a transfer.
type Summary struct {
	// FoundCount grows while the source is being enumerated.
	FoundCount   int64
	CopiedCount  int64
	CopiedBytes  int64
	FailureCount int64
	// CompletedCount counts slides.
	CompletedCount int64

	// UnverifiedCount is the part of CopiedCount whose ETag
	// is no MD5. The skipped objects are up to date, expired by a lifecycle rule of the destination, or
	// have vanished from the source since its listing.
	UnverifiedCount                           int64
	CurrentCount, ExpiredCount, VanishedCount int64
	DeletedCount                              int64
}

// GetFinishedCount returns the part of FoundCount that needs no more work.
func (s Summary) GetFinishedCount() int64 {
	return s.CopiedCount + s.FailureCount + s.CurrentCount + s.ExpiredCount + s.VanishedCount
}

// Add adds the counts of other.
func (s *Summary) Add(other Summary) {
	s.FoundCount += other.FoundCount
	s.CopiedCount += other.CopiedCount
	s.CopiedBytes += other.CopiedBytes
	s.UnverifiedCount += other.UnverifiedCount
	s.CurrentCount += other.CurrentCount
	s.ExpiredCount += other.ExpiredCount
	s.VanishedCount += other.VanishedCount
	s.DeletedCount += other.DeletedCount
	s.CompletedCount += other.CompletedCount
	s.FailureCount += other.FailureCount
}

// Observer receives the events of a transfer, one at a time.
type Observer struct {
	OnProgress func(Summary)
	// OnFailure reports a file or key that was not copied. The transfer continues.
	OnFailure func(name string, err error)
	// OnNotice reports what is no failure. Only an upload requires it.
	OnNotice func(text string)
}

// Tracker counts events and passes them to an Observer.
type Tracker struct {
	Observer Observer
	mutex    sync.Mutex
	// Summary may be accessed only while no other goroutine adds to it.
	Summary Summary
}

// AddProgress is AddSummary for the most common counts.
func (t *Tracker) AddProgress(foundCount, copiedCount int, copiedBytes int64) {
	t.AddSummary(Summary{FoundCount: int64(foundCount), CopiedCount: int64(copiedCount), CopiedBytes: copiedBytes})
}

// AddSummary adds counts, and reports the new totals.
func (t *Tracker) AddSummary(counts Summary) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Summary.Add(counts)
	t.Observer.OnProgress(t.Summary)
}

// RemovePath returns err without its file path, which may hold control characters.
func RemovePath(err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return fmt.Errorf("%s: %w", pathError.Op, pathError.Err)
	} else if linkError, isLinkError := errors.AsType[*os.LinkError](err); isLinkError {
		return fmt.Errorf("%s: %w", linkError.Op, linkError.Err)
	}
	return err
}

// AddFailure leaves the quoting of name to the observer.
func (t *Tracker) AddFailure(name string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Summary.FailureCount++
	t.Observer.OnFailure(name, RemovePath(err))
}

// AddNotice passes a formatted text to the observer.
func (t *Tracker) AddNotice(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Observer.OnNotice(fmt.Sprintf(format, arguments...))
}
