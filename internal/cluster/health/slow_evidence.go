package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// A device is slow only from these latencies, however fast the others are.
	minSlowSSDLatency  = 10 * time.Millisecond
	minSlowDiskLatency = 40 * time.Millisecond
	// A node is busy if it uses busyFactor times the median node's processor time or bandwidth, and at least this much.
	minBusyCoreCount      = 0.5
	minBusyBytesPerSecond = 50e6
	busyFactor            = 1.5
	// It is also busy if its leaders have busyFactor times the median load, and fill a machine that has most of its time.
	minSaturatedBusyShare, maxSaturatedStolenShare = 0.7, 0.3
	// minSevereLevel is the level of late probes, 512 ms, at which requests to the node would time out.
	minSevereLevel = 5
)

// Measurements is what a node has measured of itself. A zero field is unknown.
type Measurements struct {
	// SSDLatency is the median duration of the latest writes or syncs of the SSD.
	SSDLatency time.Duration `json:"ssd_latency,omitempty"`
	// DiskLatency is that of the reads or writes of the slowest capacity disk, which is at DiskPath.
	DiskLatency time.Duration `json:"disk_latency,omitempty"`
	DiskPath    string        `json:"disk_path,omitempty"`
	// CoreCount and BytesPerSecond are the process's use of processors, and of sockets and files.
	CoreCount      float64 `json:"cores,omitempty"`
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	// BusyShare is the part of the machine's processor time that is not idle, and StolenShare the part of that which the
	// hypervisor has withheld. Both are 0 unless the process is the machine's main load.
	BusyShare   float64 `json:"busy_share,omitempty"`
	StolenShare float64 `json:"stolen_share,omitempty"`
	// GatewayRequestCount is the number of S3 requests since the process started.
	GatewayRequestCount int64 `json:"gateway_request_count,omitempty"`
	// LeaderLoad is the tile reads per second that equal the work of the node's leaders. The control leader sets it.
	LeaderLoad float64 `json:"-"`
	// PauseCount is the number of the latest rounds of probes that have started late.
	PauseCount int `json:"pause_count,omitempty"`
}

// isPausing reports whether the node waits for a processor repeatedly.
func (m *Measurements) isPausing() bool { return m.PauseCount > startLimits.maxPauseCount }

// evidenceLimits is how clearly a node must differ from the others.
type evidenceLimits struct {
	// minLateCount is the least mean number of late probes of an observer, and lateFactor their least ratio to those of
	// the observer's other peers.
	minLateCount, lateFactor float64
	// deviceFactor is the least ratio of a device's latency to that of the median node.
	deviceFactor time.Duration
	// maxPauseCount limits the node's Measurements.PauseCount, because a device's latency includes the waits for a processor.
	maxPauseCount int
	// minLevel, if above minFaultLevel, is the lowest level of late probes that counts.
	minLevel int
}

var (
	// startLimits needs more than the two late probes of one outage.
	startLimits = evidenceLimits{minLateCount: 2.75, lateFactor: 8, deviceFactor: 4, maxPauseCount: 2}
	// continuationLimits applies to a node that is slow already, and has shed its load.
	continuationLimits = evidenceLimits{minLateCount: 1, lateFactor: 3, deviceFactor: 2, maxPauseCount: windowRoundCount}
	severeLimits       = evidenceLimits{minLateCount: startLimits.minLateCount, lateFactor: startLimits.lateFactor, minLevel: minSevereLevel}
)

// WithMeasurements returns s with the results of getMeasurements for each node that is up.
func (s Survey) WithMeasurements(getMeasurements func(clustermap.NodeID) Measurements) Survey {
	s.measurements = make([]Measurements, len(s.reports))
	all := make([]Measurements, 0, len(s.reports))
	for index := range s.clusterMap.Nodes {
		if node := &s.clusterMap.Nodes[index]; node.State == clustermap.NodeUp {
			s.measurements[index] = getMeasurements(node.ID)
			all = append(all, s.measurements[index])
		}
	}
	s.median.DiskLatency = getMedianOf(all, func(m Measurements) time.Duration { return m.DiskLatency })
	s.median.CoreCount = getMedianOf(all, func(m Measurements) float64 { return m.CoreCount })
	s.median.BytesPerSecond = getMedianOf(all, func(m Measurements) float64 { return m.BytesPerSecond })
	s.median.LeaderLoad = getMedianOf(all, func(m Measurements) float64 { return m.LeaderLoad })
	pausingCount := 0
	for _, measured := range all {
		if measured.isPausing() {
			pausingCount++
		}
	}
	s.isSaturated = pausingCount > max(maxFailedCount, len(all)/slowShareDivisor)
	// An SSD without writes says nothing about the speed of those with some.
	writing := slices.DeleteFunc(all, func(m Measurements) bool { return m.SSDLatency == 0 })
	s.median.SSDLatency = getMedianOf(writing, func(m Measurements) time.Duration { return m.SSDLatency })
	return s
}

// isBusy reports whether the node's own load explains its latency. Its successor would be just as slow.
func (s Survey) isBusy(id clustermap.NodeID) bool {
	own := &s.measurements[id-1]
	return own.CoreCount >= max(minBusyCoreCount, busyFactor*s.median.CoreCount) ||
		own.BytesPerSecond >= max(minBusyBytesPerSecond, busyFactor*s.median.BytesPerSecond) ||
		own.LeaderLoad > busyFactor*s.median.LeaderLoad && own.BusyShare >= minSaturatedBusyShare && own.StolenShare < maxSaturatedStolenShare
}

// describeSlowSSD returns "" unless the SSD of the node with id is slow.
func (s Survey) describeSlowSSD(id clustermap.NodeID, limits evidenceLimits) string {
	own := &s.measurements[id-1]
	return own.describeSlowDevice("its SSD", own.SSDLatency, s.median.SSDLatency, minSlowSSDLatency, limits)
}

// describeSlowDisk returns "" unless a capacity disk of the node with id is slow.
func (s Survey) describeSlowDisk(id clustermap.NodeID, limits evidenceLimits) string {
	own := &s.measurements[id-1]
	return own.describeSlowDevice(own.DiskPath, own.DiskLatency, s.median.DiskLatency, minSlowDiskLatency, limits)
}

func (m *Measurements) describeSlowDevice(name string, latency, median, minimum time.Duration, limits evidenceLimits) string {
	const precision = 100 * time.Microsecond
	if latency < max(minimum, limits.deviceFactor*median) || m.PauseCount > limits.maxPauseCount {
		return ""
	}
	return fmt.Sprintf("%s takes %v for an I/O, against %v on the median node", name, latency.Round(precision), median.Round(precision))
}

// lateComparison is one observer's numbers of late probes: of one node, and the mean of its other peers.
type lateComparison struct{ count, referenceCount float64 }

// compareLateCounts takes the reference at half the threshold of level. It leaves out the worst of many peers, which
// may be slow as well.
func (s Survey) compareLateCounts(received report, level int) (comparison lateComparison, hasReference bool) {
	total, worst, peerCount := 0, 0, 0
	for _, other := range received.observations {
		if other.Node != received.Node && s.clusterMap.GetNode(other.Node).IsInNormalService() {
			count := int(other.LateCounts[level-1])
			total, worst, peerCount = total+count, max(worst, count), peerCount+1
		}
	}
	if peerCount >= clustermap.VoterCount {
		total, peerCount = total-worst, peerCount-1
	}
	return lateComparison{float64(received.LateCounts[level]), float64(total) / float64(max(peerCount, 1))}, peerCount >= minAccuserCount
}

// describeLateProbes returns "" unless most observers of the node with id have far more late probes of it than of
// their other peers.
func (s Survey) describeLateProbes(id clustermap.NodeID, limits evidenceLimits) string {
	reports := s.reports[id-1]
	for level := lateLevelCount - 1; level >= max(minFaultLevel, limits.minLevel); level-- {
		accuserCount := 0
		for _, received := range reports {
			if 2*float64(received.LateCounts[level]) >= limits.minLateCount {
				accuserCount++
			}
		}
		if !isMajority(accuserCount, len(reports)) {
			continue
		}
		mean, observerCount := s.getMeanComparison(reports, level)
		// Few observers need more probes each, or random delays on all links would single out a node.
		if float64(observerCount)*mean.count >= limits.minLateCount*peerCount*3/4 && mean.count >= limits.lateFactor*mean.referenceCount {
			cause := "its network link delays or loses packets"
			if 2*float64(s.measurements[id-1].PauseCount) >= mean.count {
				cause = "its process is paused or lacks processor time"
			}
			return fmt.Sprintf("%s: %d of its %d peers have seen %.0f%% of their probes take over %v, against %.0f%% for other nodes",
				cause, accuserCount, len(reports), 100*mean.count/windowRoundCount, getLateThreshold(level), 100*mean.referenceCount/windowRoundCount)
		}
	}
	return ""
}

// isStillLate reports whether two observers of the node with id have had a late probe of it within recentTime.
func (s Survey) isStillLate(id clustermap.NodeID) bool {
	accuserCount := 0
	for _, received := range s.reports[id-1] {
		if received.LateCounts[minFaultLevel] > 0 && !received.IsTimely {
			accuserCount++
		}
	}
	return accuserCount >= minAccuserCount
}

// getMeanComparison leaves out the quarter of the observers with the worst references, which may be slow themselves.
func (s Survey) getMeanComparison(reports []report, level int) (mean lateComparison, observerCount int) {
	comparisons := make([]lateComparison, 0, peerCount)
	for _, received := range reports {
		if comparison, hasReference := s.compareLateCounts(received, level); hasReference {
			comparisons = append(comparisons, comparison)
		}
	}
	slices.SortStableFunc(comparisons, func(a, b lateComparison) int { return cmp.Compare(a.referenceCount, b.referenceCount) })
	observerCount = len(comparisons) - len(comparisons)/4
	for _, comparison := range comparisons[:observerCount] {
		mean.count += comparison.count / float64(observerCount)
		mean.referenceCount += comparison.referenceCount / float64(observerCount)
	}
	return mean, observerCount
}
