package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const (
	// defaultMetadataGraceTime outlasts the conversion of a slide, at whose end Zarr writers rewrite the metadata.
	defaultMetadataGraceTime = time.Hour
	// maxPolicyDuration is the 100 years of S3's object lock.
	maxPolicyDuration = 36525 * 24 * time.Hour
)

// changePolicy returns current with settings applied, and with its Version unchanged.
func changePolicy(current clustermap.DeletionPolicy, settings protocol.BucketSettings) (clustermap.DeletionPolicy, error) {
	if err := settings.CheckConditions(current); err != nil {
		return current, err
	}
	next := current
	for _, field := range []struct {
		name              string
		target, requested *time.Duration
	}{
		{"undelete period", &next.UndeletePeriod, settings.UndeletePeriod},
		{"retention", &next.Retention, settings.Retention},
		{"metadata grace time", &next.MetadataGraceTime, settings.MetadataGraceTime},
	} {
		if field.requested == nil {
			continue
		}
		if value := *field.requested; value != 0 && (value < time.Second || value > maxPolicyDuration) {
			return current, newInvalidError("the %s is %v, expected 1s to %v, or 0 for none", field.name, value, maxPolicyDuration)
		}
		*field.target = *field.requested
	}
	switch {
	case next.Retention == 0 && settings.MetadataGraceTime != nil && next.MetadataGraceTime != 0:
		return current, newInvalidError("a metadata grace time needs a retention")
	case next.Retention == 0:
		next.MetadataGraceTime = 0
	case current.Retention == 0 && settings.MetadataGraceTime == nil:
		next.MetadataGraceTime = defaultMetadataGraceTime
	}
	if err := checkLock(current, next); err != nil {
		return current, err
	}
	if next.IsLocked = current.IsLocked || settings.IsLocked; next.IsLocked && next.Retention == 0 && next.UndeletePeriod == 0 {
		return current, newInvalidError("a lock needs a retention or an undelete period")
	}
	return next, nil
}

// checkLock returns an error if current is locked, and next protects less.
func checkLock(current, next clustermap.DeletionPolicy) error {
	switch {
	case !current.IsLocked:
	case next.Retention < current.Retention:
		return protocol.NewLockError("the retention of %v cannot be shortened", current.Retention)
	case next.UndeletePeriod < current.UndeletePeriod:
		return protocol.NewLockError("the undelete period of %v cannot be shortened", current.UndeletePeriod)
	case current.Retention != 0 && next.MetadataGraceTime > current.MetadataGraceTime:
		return protocol.NewLockError("the metadata grace time of %v cannot be extended", current.MetadataGraceTime)
	}
	return nil
}

// checkAuditLock returns an error if the audit log is locked, and next would record or keep less.
func checkAuditLock(current *state, next clustermap.Settings) error {
	switch err := current.RequireLevel(clustermap.Level3, "the lock of the audit log"); {
	case err != nil && next.IsAuditLocked:
		return newInvalidError("%v", err)
	case !current.Settings.IsAuditLocked:
	case next.GetAuditRetention() < current.Settings.GetAuditRetention():
		return protocol.NewLockError("the audit retention of %v cannot be shortened", current.Settings.GetAuditRetention())
	case next.Audit == clustermap.AuditAdmin && current.Settings.Audit != clustermap.AuditAdmin:
		return protocol.NewLockError("the audit log must go on recording the actions on tiles")
	}
	return nil
}

// checkAgingAllowed returns an error if a lock forbids adding unverified time to all ages.
func checkAgingAllowed(current *state) error {
	if locked := describeLock(current); locked != "" {
		return protocol.NewLockError("%s is locked, so no time can be added to any age; confirm it without --count-as-age", locked)
	}
	return nil
}

// describeLock names the audit log or a bucket that is locked, or returns "".
func describeLock(current *state) string {
	if current.Settings.IsAuditLocked {
		return "the audit log"
	}
	for _, name := range slices.Sorted(maps.Keys(current.Buckets)) {
		if current.Buckets[name].Policy.IsLocked {
			return fmt.Sprintf("the bucket %q", name)
		}
	}
	return ""
}

// checkLockedRemoval precedes a request with an access key. Under a lock, that may remove only a node without data, since
// a removed node never returns. It binds request to the map version of its check.
func (a *Agent) checkLockedRemoval(request *AdminRequest) error {
	if request.Action != RemoveNode {
		return nil
	}
	locked := describeLock(a.state.Load())
	if locked == "" {
		return nil
	}
	version, err := a.config.CheckRemoval(a.config.Location.Address, request.Node)
	if err != nil {
		return protocol.NewLockError("%s is locked, so a forced removal needs the node secret, from --config or --authority: %v", locked, err)
	}
	request.CheckedVersion = min(version, cmp.Or(request.CheckedVersion, version))
	return nil
}

// publishPolicy makes the holds of the changed state a new version, which has the policy of the bucket name.
func (d *delta) publishPolicy(name string) {
	for index := range d.BucketPages {
		if page := &d.BucketPages[index]; page.Index == clustermap.GetBucketPage(name) {
			page.LegalHolds.Version = d.Version
		}
	}
}
