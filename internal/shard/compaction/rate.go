package compaction

import "time"

// maxCostFactor bounds the capacity-disk bytes that rewriting one live byte takes.
const maxCostFactor = 2

// GetMinRate returns the bytes a second that compaction must be able to write while clients write. It is
// sealRate, which exceeds what the write budget can sustain, plus the rate that rewrites all liveBytes
// within half of reclaimTime.
func GetMinRate(sealRate float64, liveBytes int64, reclaimTime time.Duration) float64 {
	return sealRate + maxCostFactor*float64(liveBytes)/(reclaimTime/2).Seconds()
}
