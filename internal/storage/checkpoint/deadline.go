package checkpoint

import "time"

const (
	// maxUncoveredBytes of new tiles end the wait of an increment.
	maxUncoveredBytes = 16 << 20
	// dueKeyLogSize leaves the rest of MaxKeyLogSize to the changes during a run.
	dueKeyLogSize = MaxKeyLogSize / 4
	// baseIntervalFactor limits consecutive bases beyond the allowance to about a 16th of the time.
	baseIntervalFactor = 16
)

// Backlog describes the changes that no run has.
type Backlog struct {
	// Lag is at least the age of the oldest urgent change, and 0 without any.
	Lag time.Duration
	// IsIncrement means that the next run needs no record that an earlier one has.
	IsIncrement bool
	// WrittenBytes is the size of the tiles that were written since the last run.
	WrittenBytes int64
	KeyLogSize   int
	ChainBytes   int64
	// UnfundedBaseTime is the duration of the last run if that was a base beyond its allowance, and otherwise 0.
	UnfundedBaseTime time.Duration
}

// IsPastDeadline reports whether the next run must be written even if it exceeds its allowance. A Budget thus only
// delays a run, which saves the records that are replaced or deleted meanwhile.
func (b Backlog) IsPastDeadline() bool {
	if !b.IsIncrement {
		return b.Lag >= max(MaxDelay, baseIntervalFactor*b.UnfundedBaseTime)
	}
	// An overflow of the key log would turn the run into a base, which costs more once the chain is large.
	return b.Lag >= MaxDelay || b.WrittenBytes >= maxUncoveredBytes || b.KeyLogSize >= dueKeyLogSize && b.ChainBytes >= MaxKeyLogSize
}
