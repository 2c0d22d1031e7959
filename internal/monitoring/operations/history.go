package operations

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/rpc"
)

const (
	historySpan    = 24 * time.Hour
	sampleInterval = 5 * time.Minute
	// firstSampleDelay lets a restarted cluster elect its leaders.
	firstSampleDelay = time.Minute
	maxClockSkew     = time.Minute
	// historyResolution bounds the sample count: neighbors are this fraction of the span apart.
	historyResolution = 128
)

// traffic is the cumulative bytes written to one kind of drive, and the logical bytes that caused them.
type traffic struct {
	LogicalBytes int64               `json:"logical_bytes"`
	Written      status.BytesByCause `json:"written"`
}

// sample is the cluster's counters at one time.
type sample struct {
	Time    time.Time                     `json:"time"`
	Traffic map[status.DeviceKind]traffic `json:"traffic"`
}

func newSample(current *status.Status, now time.Time) sample {
	return sample{now.UTC(), map[status.DeviceKind]traffic{
		status.DeviceCapacity: {current.LogicalBytesSealed, current.CapacityBytesWritten},
		status.DeviceSSD:      {current.LogicalBytesWritten, current.SSDBytesWritten},
	}}
}

// isOutsideSpan also holds for a sample from the future, which a wrong clock has dated.
func (s sample) isOutsideSpan(now time.Time) bool {
	return now.Sub(s.Time) > historySpan || s.Time.Sub(now) > maxClockSkew
}

// history keeps the samples of the last historySpan.
type history struct {
	mutex   sync.Mutex
	samples []sample
	// usage has the samples of the last usageSpan, the oldest first.
	usage []status.UsageSample
}

// addSample reports whether latest is a further sample, and has not merely replaced the last one.
func (h *history) addSample(latest sample) (isAppended bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = slices.DeleteFunc(h.samples, func(old sample) bool { return old.isOutsideSpan(latest.Time) })
	count := len(h.samples)
	if count >= 2 && latest.Time.Sub(h.samples[count-2].Time) < latest.Time.Sub(h.samples[0].Time)/historyResolution {
		h.samples[count-1] = latest
		return false
	}
	h.samples = append(h.samples, latest)
	return true
}

func (h *history) listSamples() []sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.samples)
}

// recordHistory samples only on the members of the control group, because each sample calls every node.
func (s *Service) recordHistory(node *Node) {
	for time.Sleep(firstSampleDelay); ; time.Sleep(sampleInterval) {
		if slices.Contains(node.Maps.GetMap().Control.Nodes, node.ID) {
			s.getStatus()
		}
	}
}

// fetchHistory returns the samples of this node and of the control group's members, oldest first.
func (s *Service) fetchHistory() []sample {
	clusterMap := s.node.Load().Maps.GetMap()
	members := clusterMap.Control.Nodes
	fetched := make([][]sample, len(members))
	sched.RunParallel(sched.Real{}, len(members), func(index int) {
		// The other members cover the same time as one that does not answer.
		fetched[index], _ = rpc.CallJSON[[]sample](context.Background(), s.config.Transport, clusterMap.GetNode(members[index]).Address, rpc.MethodGetMetricHistory, peerTimeout, struct{}{})
	})
	samples := slices.Concat(append(fetched, s.history.listSamples())...)
	now := time.Now()
	samples = slices.DeleteFunc(samples, func(fetched sample) bool { return fetched.isOutsideSpan(now) })
	slices.SortFunc(samples, func(a, b sample) int { return a.Time.Compare(b.Time) })
	return samples
}
