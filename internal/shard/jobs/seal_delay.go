package jobs

import "time"

// See journal/decisions/seal-pacing.md for the measurements behind these values.
const (
	maxSealDelay = 15 * time.Second
	// maxSealMargin is the share of a stripe that a shard may stage beyond its threshold during the delay.
	maxSealMargin = 0.5
)

// sealDelay postpones a due seal by a random time. Scanners that start together fill their stripes
// together, and the seals of all their shards would saturate every node at once.
type sealDelay struct {
	isDrawn bool
	// The delay ends at endTime or with endBytes staged beyond the threshold, whichever is first.
	endTime  time.Duration
	endBytes int
}

// isOver reports whether a seal that is due may start. A result of true ends the delay, so the next call draws another.
func (d *sealDelay) isOver(excessBytes, stripeCapacity int, now time.Duration, random func() uint64) bool {
	if !d.isDrawn {
		const stepCount = 1 << 16
		share := float64(random()%stepCount) / stepCount
		*d = sealDelay{
			isDrawn:  true,
			endTime:  now + time.Duration(share*float64(maxSealDelay)),
			endBytes: int(share * maxSealMargin * float64(stripeCapacity)),
		}
	}
	d.isDrawn = now < d.endTime && excessBytes < d.endBytes
	return !d.isDrawn
}
