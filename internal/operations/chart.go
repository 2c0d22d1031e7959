package operations

import (
	"math"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/status"
)

const maxIntervalCount = 24

// chart has stacked bars of the bytes written per logical byte, by cause.
type chart struct {
	Title string
	// Scale is the amplification at the top of the chart.
	Scale float64
	// Total covers the cluster's lifetime.
	Total     bar
	Intervals []bar
	// End is that of the last interval.
	End time.Time
}

type bar struct {
	Start, End    time.Time
	Amplification float64
	Parts         []barPart
}

type barPart struct {
	Cause         string
	Amplification float64
}

func newBar(start, end sample, kind status.DeviceKind) bar {
	result := bar{Start: start.Time.UTC(), End: end.Time.UTC()}
	before, after := start.Traffic[kind], end.Traffic[kind]
	logicalBytes := after.LogicalBytes - before.LogicalBytes
	for cause := range device.CauseCount {
		if written := after.Written[cause.String()] - before.Written[cause.String()]; written > 0 && logicalBytes > 0 {
			part := barPart{cause.String(), float64(written) / float64(logicalBytes)}
			result.Parts, result.Amplification = append(result.Parts, part), result.Amplification+part.Amplification
		}
	}
	return result
}

// buildChart divides samples, which are oldest first, into intervals. An interval lasts until it
// has logical bytes, so that compaction in an idle period counts toward the next bar.
func buildChart(title string, samples []sample, kind status.DeviceKind) chart {
	result := chart{Title: title}
	if len(samples) == 0 {
		return result
	}
	start, last := samples[0], samples[len(samples)-1]
	result.Total = newBar(sample{}, last, kind)
	result.Scale = max(2, math.Ceil(result.Total.Amplification))
	minDuration := last.Time.Sub(start.Time) / maxIntervalCount
	for _, end := range samples {
		if (end.Time.Sub(start.Time) >= minDuration || end.Time.Equal(last.Time)) && end.Traffic[kind].LogicalBytes > start.Traffic[kind].LogicalBytes {
			interval := newBar(start, end, kind)
			result.Intervals, result.End, start = append(result.Intervals, interval), interval.End, end
			result.Scale = max(result.Scale, math.Ceil(interval.Amplification))
		}
	}
	return result
}
