package status

import (
	"fmt"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/storage/chunkstore"
)

const (
	// minForecastSpan is the shortest time over which a growth is measured.
	minForecastSpan = time.Minute
	// A warning needs a whole day, because scanners work in shifts.
	minWarningSpan      = 24 * time.Hour
	forecastWarningDays = 30
)

// UsageSample is the size of all stripes at one time. Unlike the disks' usage, no repair or drain changes it.
type UsageSample struct {
	Time  time.Time `json:"time"`
	Bytes int64     `json:"bytes"`
}

// Forecast extrapolates the growth of the capacity disks' usage.
type Forecast struct {
	// GrowthBytesPerDay is the mean of the last SpanSeconds.
	GrowthBytesPerDay float64 `json:"growth_bytes_per_day"`
	SpanSeconds       float64 `json:"span_seconds"`
	// DaysUntilFull is the time until puts are refused. It is 0 while a shard is full, and otherwise nil unless the usage grows.
	DaysUntilFull *float64 `json:"days_until_full"`
}

// GetUsageSample needs HasTileTotals.
func (s *Status) GetUsageSample() UsageSample {
	return UsageSample{Time: s.CountersTime, Bytes: s.StoredBytes + s.CheckpointBytes}
}

// addForecast uses the oldest sample of any node.
func (s *Status) addForecast(reports []*NodeReport) {
	latest := s.GetUsageSample()
	oldest := latest
	for _, report := range reports {
		if report != nil && report.OldestUsage != nil && report.OldestUsage.Time.Before(oldest.Time) {
			oldest = *report.OldestUsage
		}
	}
	span := latest.Time.Sub(oldest.Time)
	if span < minForecastSpan || !s.HasTileTotals {
		return
	}
	s.Forecast = &Forecast{GrowthBytesPerDay: float64(latest.Bytes-oldest.Bytes) / (span.Hours() / 24), SpanSeconds: span.Seconds()}
	// Shards can be full at any fill level, for example if the file systems are.
	if s.FullShardCount > 0 {
		s.Forecast.DaysUntilFull = new(0.0)
		return
	}
	if s.Forecast.GrowthBytesPerDay <= 0 {
		return
	}
	capacity := s.estimateCapacity()
	freeBytes := max(s.getUsableBytes(capacity)/100*chunkstore.FullPercent-capacity.UsedBytes, 0)
	days := float64(freeBytes) / s.Forecast.GrowthBytesPerDay
	s.Forecast.DaysUntilFull = &days
	if days < forecastWarningDays && span >= minWarningSpan {
		s.addWarning("the capacity disks will be full in %s, %s; %s", s.Forecast.FormatTimeUntilFull(), s.Forecast.FormatGrowth(), s.formatSpaceRemedies())
	}
}

// FormatTimeUntilFull is that of Forecast, unless writes are refused already.
func (s *Status) FormatTimeUntilFull() string {
	switch {
	case s.FullShardCount > 0:
		return "full now"
	case s.isRefusingWrites():
		return "writes are refused"
	}
	return s.Forecast.FormatTimeUntilFull()
}

// FormatTimeUntilFull returns a duration, or says that there is none.
func (f *Forecast) FormatTimeUntilFull() string {
	switch {
	case f == nil:
		return "unknown"
	case f.DaysUntilFull == nil:
		return "not filling"
	}
	return formatDays(*f.DaysUntilFull)
}

// FormatGrowth describes the basis of the forecast.
func (f *Forecast) FormatGrowth() string {
	if f == nil {
		return "a forecast needs every shard's totals, and a few minutes of samples"
	}
	span := time.Duration(f.SpanSeconds) * time.Second
	spanText := fmt.Sprintf("%.0f min", span.Minutes())
	if span >= 2*time.Hour {
		spanText = fmt.Sprintf("%.0f h", span.Hours())
	}
	return fmt.Sprintf("at %v a day over the last %s", bytesize.Size(f.GrowthBytesPerDay), spanText)
}
