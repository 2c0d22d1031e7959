package clock

import (
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The verified time starts as the cluster time, and then advances only by monotonic clocks, so no step of any wall
// clock moves it. Each node keeps it in memory, and compares it with those of its peers in every round. The map has a
// recent value for a cold start. Only an operator's confirmation sets it. That begins a new epoch, and so does a cold start.

// maxInitialWidth is the widest bounds of the cluster time from which the first verified time is taken.
const maxInitialWidth = time.Minute

// verifiedOffset is the offset from the local monotonic clock to the verified time.
type verifiedOffset struct {
	epoch  uint64
	offset time.Duration
	// isProvisional means that epoch may also be that of a run before a cold start. See epoch.go.
	isProvisional bool
	// storedAt and rawStoredAt are the scheduler's Now and RawNow in Clock.storeVerified.
	storedAt, rawStoredAt time.Duration
}

// verifiedSample is the verified time of one peer.
type verifiedSample struct {
	bounds
	epoch         uint64
	isProvisional bool
}

// newVerifiedOffset returns the offset that gives stored.Time to the monotonic time now, or nil if stored is empty.
func newVerifiedOffset(stored clustermap.VerifiedTime, now time.Duration) *verifiedOffset {
	if stored.Time.IsZero() {
		return nil
	}
	return &verifiedOffset{epoch: stored.Epoch, offset: time.Duration(stored.Time.UnixNano()) - now}
}

// chooseLater returns the argument with the later epoch, and then with the later time. Each may be nil.
func chooseLater(left, right *verifiedOffset) *verifiedOffset {
	if left == nil {
		return right
	}
	if right != nil && (right.epoch > left.epoch || right.epoch == left.epoch && right.offset > left.offset) {
		return right
	}
	return left
}

// selectLatestEpoch returns the latest epoch of own, which may be nil, and of peers, with the samples of that epoch.
func selectLatestEpoch(own *verifiedOffset, peers []verifiedSample) (epoch uint64, samples []bounds) {
	if own != nil {
		peers = append(slices.Clip(peers), verifiedSample{bounds: bounds{own.offset, own.offset}, epoch: own.epoch})
	}
	for _, peer := range peers {
		if peer.epoch > epoch {
			epoch, samples = peer.epoch, nil
		}
		if peer.epoch == epoch {
			samples = append(samples, peer.bounds)
		}
	}
	return epoch, samples
}

// mergeVerifiedTimes returns the node's next verified time. own is nil if the node has none, and the result is nil if
// no node has one and clusterTime is too uncertain to become the first.
func mergeVerifiedTimes(own *verifiedOffset, peers []verifiedSample, clusterTime bounds) *verifiedOffset {
	epoch, samples := selectLatestEpoch(own, peers)
	if len(samples) == 0 {
		if clusterTime.latest-clusterTime.earliest > maxInitialWidth {
			return nil
		}
		return &verifiedOffset{offset: clusterTime.earliest}
	}
	// A node that was stopped or suspended has missed time, so the latest sample counts.
	offset := samples[0].earliest
	for _, sample := range samples {
		offset = max(offset, sample.earliest)
	}
	// Two monotonic clocks may run fast, so it takes three samples to advance it beyond the cluster time.
	agreed := combineSamples(samples)
	limit := agreed.earliest
	if own != nil && own.epoch == epoch {
		limit = min(max(own.offset, agreed.earliest), agreed.latest)
	}
	return &verifiedOffset{epoch: epoch, offset: min(offset, max(limit, clusterTime.earliest))}
}

// areVerifiedTimesConclusive reports whether mergeVerifiedTimes needs no further peers.
func areVerifiedTimesConclusive(own *verifiedOffset, peers []verifiedSample) bool {
	_, samples := selectLatestEpoch(own, peers)
	if len(samples) == 0 {
		return false
	}
	combined := combineSamples(samples)
	return combined.latest-combined.earliest <= Tolerance
}
