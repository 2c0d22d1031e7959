package operations

import (
	"maps"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

const maxIntervalCount = 48

// intervalLengths are the choices for one bar. Each divides the next, so a longer bar is the sum of shorter ones.
var intervalLengths = []time.Duration{10 * time.Second, time.Minute, 5 * time.Minute, 30 * time.Minute}

// chart has the bytes written to one kind of drive, by cause. Its intervals show bytes and not
// ratios, because compaction and repair also write while there are no logical bytes.
type chart struct {
	Title string
	// Lifetime is the traffic since the cluster's creation, and Window that of all Intervals.
	Lifetime, Window bar
	// Intervals are consecutive, and start at multiples of IntervalLength.
	Intervals      []bar
	IntervalLength time.Duration
	// ScaleBytes is the value at the top of the chart.
	ScaleBytes int64
}

type bar struct {
	Start, End                 time.Time
	LogicalBytes, WrittenBytes int64
	Parts                      []barPart
}

type barPart struct {
	Cause string
	Bytes int64
}

func newBar(start, end time.Time, before, after traffic) bar {
	result := bar{Start: start.UTC(), End: end.UTC(), LogicalBytes: after.LogicalBytes - before.LogicalBytes}
	for cause := range device.CauseCount {
		if written := after.Written[cause.String()] - before.Written[cause.String()]; written > 0 {
			result.Parts = append(result.Parts, barPart{cause.String(), written})
			result.WrittenBytes += written
		}
	}
	return result
}

// GetBytes returns the bytes that one cause has written.
func (b bar) GetBytes(cause string) int64 {
	for _, part := range b.Parts {
		if part.Cause == cause {
			return part.Bytes
		}
	}
	return 0
}

// FormatAmplification returns writtenBytes for each logical byte of the bar, or a dash if it has none.
func (b bar) FormatAmplification(writtenBytes int64) string {
	if b.LogicalBytes == 0 {
		return "-"
	}
	return status.FormatRatio(float64(writtenBytes) / float64(b.LogicalBytes))
}

// combineTraffic applies combine to each counter of later, and the same counter of earlier.
func combineTraffic(earlier, later traffic, combine func(earlier, later int64) int64) traffic {
	combined := traffic{combine(earlier.LogicalBytes, later.LogicalBytes), status.BytesByCause{}}
	maps.Copy(combined.Written, earlier.Written)
	for cause, count := range later.Written {
		combined.Written[cause] = combine(earlier.Written[cause], count)
	}
	return combined
}

// trafficCursor reads the counters of samples, which are oldest first, at ascending times.
type trafficCursor struct {
	samples []sample
	kind    status.DeviceKind
	// highest has the maximum of each counter up to highestTime. Samples of nodes with different clocks can be out of order.
	highest     traffic
	highestTime time.Time
}

// advanceTo returns the counters at a time that is not before the first sample, interpolated between its neighbors.
func (c *trafficCursor) advanceTo(at time.Time) traffic {
	for len(c.samples) > 0 && !c.samples[0].Time.After(at) {
		c.highest = combineTraffic(c.highest, c.samples[0].Traffic[c.kind], func(a, b int64) int64 { return max(a, b) })
		c.highestTime = c.samples[0].Time
		c.samples = c.samples[1:]
	}
	if len(c.samples) == 0 {
		return c.highest
	}
	next := c.samples[0]
	fraction := float64(at.Sub(c.highestTime)) / float64(next.Time.Sub(c.highestTime))
	return combineTraffic(c.highest, next.Traffic[c.kind], func(a, b int64) int64 { return a + int64(fraction*float64(max(0, b-a))) })
}

// buildChart divides samples, which are oldest first and within historySpan, into intervals.
func buildChart(title string, samples []sample, kind status.DeviceKind) chart {
	result := chart{Title: title}
	if len(samples) == 0 {
		return result
	}
	firstTime, lastTime := samples[0].Time, samples[len(samples)-1].Time
	for _, length := range intervalLengths {
		result.IntervalLength = length
		if lastTime.Sub(firstTime) <= maxIntervalCount*length {
			break
		}
	}
	cursor := trafficCursor{samples: samples, kind: kind}
	first := cursor.advanceTo(firstTime)
	before := first
	for start := firstTime.Truncate(result.IntervalLength); start.Before(lastTime); start = start.Add(result.IntervalLength) {
		end := start.Add(result.IntervalLength)
		after := cursor.advanceTo(end)
		interval := newBar(start, end, before, after)
		result.Intervals = append(result.Intervals, interval)
		result.ScaleBytes = max(result.ScaleBytes, interval.WrittenBytes, interval.LogicalBytes)
		before = after
	}
	result.Lifetime = newBar(time.Time{}, lastTime, traffic{}, before)
	result.Window = newBar(firstTime, lastTime, first, before)
	return result
}
