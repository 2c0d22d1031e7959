package clock

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// After a cold start, a node's map may be outdated, and so may lead it to an epoch that the cluster has already used. Its epoch
// is therefore provisional, and dates no grace time. The control leader establishes a new epoch by committing it. Any other node
// takes an established epoch only from a running peer, because a map does not tell whether a shutdown has followed its record.

// provisionalRoundInterval replaces roundInterval while the epoch is provisional.
const provisionalRoundInterval = time.Second

var errProvisionalEpoch = errors.New("the control group has not committed a new epoch since all nodes were stopped")

func isEstablished(sample verifiedSample) bool { return !sample.isProvisional }

// needsEpoch reports whether v, which may be nil, waits for an established epoch. Below level 4 a cold start begins none.
func (v *verifiedOffset) needsEpoch(clusterMap *clustermap.Map) bool {
	return v != nil && v.isProvisional && clusterMap.HasLevel(clustermap.Level4)
}

// updateVerified stores the verified time after a round, and returns those of peers that have counted. It requires the mutex.
func (c *Clock) updateVerified(clusterMap *clustermap.Map, peers []verifiedSample, clusterTime bounds) []verifiedSample {
	stored := newVerifiedOffset(clusterMap.VerifiedTime, c.config.Scheduler.Now())
	own := c.verified.Load().removeSlew(c.config.Scheduler)
	wasProvisional := own != nil && own.isProvisional
	var next *verifiedOffset
	isProvisional := false
	if own != nil && !wasProvisional || slices.ContainsFunc(peers, isEstablished) {
		peers = slices.DeleteFunc(peers, func(peer verifiedSample) bool { return peer.isProvisional })
	}
	switch {
	case own == nil && len(peers) == 0 && stored != nil:
		if isProvisional = true; clusterMap.HasLevel(clustermap.Level4) {
			stored.epoch++ // An unknown time has passed since it was stored.
		}
	case wasProvisional && slices.ContainsFunc(peers, isEstablished):
		if next = mergeVerifiedTimes(nil, peers, clusterTime); own.epoch >= next.epoch {
			next.offset = max(next.offset, own.offset) // Tiles may have been dated by it.
		}
	default:
		next = mergeVerifiedTimes(own, peers, clusterTime)
		isProvisional = wasProvisional || len(peers) > 0 && peers[0].isProvisional
	}
	if next = chooseLater(next, stored); next != nil {
		next.isProvisional = isProvisional && !c.isFreshEpoch(clusterMap.VerifiedTime.Epoch, next.epoch)
	}
	c.storeVerified(next)
	return peers
}

// isFreshEpoch reports whether ownEpoch is the storedEpoch, and that was committed while this process runs.
func (c *Clock) isFreshEpoch(storedEpoch, ownEpoch uint64) bool {
	first := c.firstFreshEpoch.Load()
	return first != 0 && storedEpoch >= first && ownEpoch == storedEpoch
}

// planEpoch returns the epoch that a control leader with a provisional ownEpoch must commit, or 0 if the next round establishes
// storedEpoch. storedEpoch must have been the latest one at some time in this process.
func (c *Clock) planEpoch(storedEpoch, ownEpoch uint64) uint64 {
	c.firstFreshEpoch.CompareAndSwap(0, storedEpoch+1)
	c.RequestRound()
	if c.isFreshEpoch(storedEpoch, max(ownEpoch, storedEpoch)) {
		return 0
	}
	return max(ownEpoch, storedEpoch+1)
}

// ReadEpochTime returns a positive number of milliseconds that advances with the verified time. Each epoch has another
// origin, so two values are close only if no shutdown of all nodes or confirmation lies between them. All are before
// the year 2005, and so differ from every Reading.Timestamp. It needs level 4, and waits up to timeout for an established epoch.
func (c *Clock) ReadEpochTime(timeout time.Duration) (int64, error) {
	// The step is the golden section of the period, which keeps the origins of successive epochs far apart.
	const period, epochStep = 1 << 40, 0x9e3779b97f
	scheduler := c.config.Scheduler
	for deadline := scheduler.Now() + timeout; ; sched.Sleep(scheduler, retryInterval) {
		if verified := c.verified.Load(); verified != nil && !verified.isProvisional {
			return 1 + int64((uint64(convertToTime(verified.offset, scheduler.Now()).UnixMilli())+verified.epoch*epochStep)%period), nil
		} else if scheduler.Now() >= deadline {
			return 0, errProvisionalEpoch
		}
		c.RequestRound()
	}
}
