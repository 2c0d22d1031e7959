package operations

import (
	"slices"
	"time"

	"stripeseal/internal/monitoring/status"
)

const (
	// usageSpan is a week, so that weekends do not bias the forecast.
	usageSpan     = 7 * 24 * time.Hour
	usageInterval = 2 * time.Hour
)

func isUsageOutsideSpan(sample status.UsageSample, now time.Time) bool {
	return now.Sub(sample.Time) > usageSpan || sample.Time.Sub(now) > maxClockSkew
}

// addUsage keeps latest if it is due.
func (h *history) addUsage(latest status.UsageSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.usage = slices.DeleteFunc(h.usage, func(old status.UsageSample) bool { return isUsageOutsideSpan(old, latest.Time) })
	if len(h.usage) == 0 || latest.Time.Sub(h.usage[len(h.usage)-1].Time) >= usageInterval {
		h.usage = append(h.usage, latest)
	}
}

func (h *history) listUsage() []status.UsageSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.usage)
}

// findOldestUsage returns nil if no sample is within usageSpan.
func (h *history) findOldestUsage(now time.Time) *status.UsageSample {
	for _, sample := range h.listUsage() {
		if !isUsageOutsideSpan(sample, now) {
			return &sample
		}
	}
	return nil
}

// AddTrends adds the node's recent latencies and its oldest usage sample to report.
func (s *Service) AddTrends(report *status.NodeReport) {
	report.Latency, report.OldestUsage = s.latencies.Summarize(), s.history.findOldestUsage(time.Now())
}
