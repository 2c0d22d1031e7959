package sequencer

import (
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// A restore changes only the keys that differ from their past state, so their fences do not stop an abandoned restore to
// another time. Each slice therefore makes the earlier fences of such restores stale, when it is accepted or found to change
// nothing. The first of two slices to get there succeeds, and the other is planned again.

// maxRestoreClaimCount bounds the restores that a term remembers. Forgetting one makes all earlier fences of restores stale.
const maxRestoreClaimCount = 1024

// RestoreTarget is what a restore gives the keys of WritePrecondition.Bucket.
type RestoreTarget struct {
	Selection tile.Selection
	AsOf      int64
}

type restoreClaim struct {
	RestoreTarget
	bucket   string
	sequence uint64
}

// restoreClaims requires the mutex.
type restoreClaims struct {
	// claims has ascending sequences. floor is that of the last one that was forgotten.
	claims []restoreClaim
	floor  uint64
}

func (c *restoreClaims) isStale(slice *WritePrecondition) bool {
	return slice.Restore != nil && (slice.Fence.Index < c.floor || slices.ContainsFunc(c.claims, func(claim restoreClaim) bool {
		return claim.sequence > slice.Fence.Index && claim.bucket == slice.Bucket && claim.AsOf != slice.Restore.AsOf &&
			claim.Selection.Overlaps(slice.Restore.Selection)
	}))
}

func (c *restoreClaims) addClaim(slice *WritePrecondition, sequence uint64) {
	if slice.Restore == nil {
		return
	}
	c.claims = slices.DeleteFunc(c.claims, func(claim restoreClaim) bool {
		return claim.bucket == slice.Bucket && claim.RestoreTarget == *slice.Restore
	})
	if len(c.claims) == maxRestoreClaimCount {
		c.floor, c.claims = c.claims[0].sequence, slices.Delete(c.claims, 0, 1)
	}
	c.claims = append(c.claims, restoreClaim{*slice.Restore, slice.Bucket, sequence})
}

// RestoreFences orders what the slices of restores do without a write.
type RestoreFences struct{ *Sequencer }

// ClaimSelection is the acceptance of a slice that changes nothing.
func (p RestoreFences) ClaimSelection(slice *WritePrecondition) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.restores.isStale(slice) {
		return ErrStaleFence
	}
	if slice.Restore != nil {
		p.restores.addClaim(slice, p.AdvanceFence())
	}
	return nil
}

// HasChangeAfterFence reports whether a write of one of keys may have been accepted after the fence of slice.
func (p RestoreFences) HasChangeAfterFence(slice *WritePrecondition, keys []tile.RoutingKey) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(keys, func(key tile.RoutingKey) bool {
		last, _ := p.changes.find(xxh3.HashString(string(key)))
		return last.sequence > slice.Fence.Index || !p.changes.covers(slice.Fence)
	})
}
