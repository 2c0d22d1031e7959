package control

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file stores the settings and credentials that a follower has copied, and that only a failover puts in force.

// standbyCredentials has the credentials of each backup bucket, by access key. No authentication reads it.
type standbyCredentials map[string]map[string]clustermap.Credential

func (s standbyCredentials) replace(bucket string, credentials map[string]clustermap.Credential) standbyCredentials {
	s = cloneMap(s)
	if s[bucket] = credentials; len(credentials) == 0 {
		delete(s, bucket)
	}
	return s
}

// maxRevokedCount bounds accessRecord.Revoked.
const maxRevokedCount = 1024

// revokedCredential keeps a failover from enabling a credential that was revoked here, but not at the follower's source.
type revokedCredential struct {
	// KeyHash is that of the access key. Bucket is that of the credential.
	KeyHash uint64 `json:"key_hash"`
	Bucket  string `json:"bucket,omitempty"`
	// IsOwn means that no failover had enabled the credential, so that no failback ends with its revocation.
	IsOwn bool `json:"is_own,omitempty"`
	// RevokedAt is by the control leader's clock. IsReset means that a reset has since ended a failover of the bucket.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	IsReset   bool      `json:"is_reset,omitempty"`
}

func (a *accessRecord) isRevoked(accessKey string) bool {
	keyHash := xxh3.HashString(accessKey)
	return slices.ContainsFunc(a.Revoked, func(revoked revokedCredential) bool { return revoked.KeyHash == keyHash })
}

// revokeStandby removes a credential of current from the standby of every bucket, and keeps it from being stored again.
func revokeStandby(current *state, access *accessRecord, accessKey string, now time.Time) {
	for bucket, credentials := range access.Standby {
		if _, isCopied := credentials[accessKey]; isCopied {
			credentials = cloneMap(credentials)
			delete(credentials, accessKey)
			access.Standby = access.Standby.replace(bucket, credentials)
		}
	}
	credential, keyHash := current.Credentials[accessKey], xxh3.HashString(accessKey)
	isOwn := !slices.Contains(access.Enabled, keyHash)
	access.Enabled = slices.DeleteFunc(slices.Clone(access.Enabled), func(enabled uint64) bool { return enabled == keyHash })
	if current.HasLevel(clustermap.Level4) && credential.MayBeCopied(credential.Bucket) && (isOwn || !isAfterFailback(current, &credential)) {
		kept := access.Revoked[max(len(access.Revoked)+1-maxRevokedCount, 0):]
		access.Revoked = append(slices.Clip(kept), revokedCredential{KeyHash: keyHash, Bucket: credential.Bucket, IsOwn: isOwn, RevokedAt: now.UTC()})
	}
}

// isAfterFailback reports whether the revocation of credential is the last step of a failback, between its reset and
// the start of its followers. The source then decides again whether the credential is valid, as after forgetRevocations.
func isAfterFailback(current *state, credential *clustermap.Credential) (hasFailedBack bool) {
	for name, bucket := range current.Buckets {
		if credential.MayBeCopied(name) && bucket.Backup.Version != 0 {
			return false
		}
		hasFailedBack = hasFailedBack || credential.MayBeCopied(name) && bucket.Backup.HasFailedBack
	}
	return hasFailedBack
}

func (r *revokedCredential) isForBucket(bucket string) bool {
	return r.Bucket == "" || r.Bucket == bucket
}

// resetRevocations follows a failover of bucket. The operator may have revoked what that had enabled, to end a failback.
func resetRevocations(access *accessRecord, bucket string) {
	access.Revoked = slices.Clone(access.Revoked)
	for index := range access.Revoked {
		if revoked := &access.Revoked[index]; !revoked.IsOwn && revoked.isForBucket(bucket) {
			revoked.IsReset = true
		}
	}
}

// forgetRevocations removes those that have ended a failback to the source of standby. One from before the failover of
// that source is from a time when this site served the clients, and stays.
func forgetRevocations(access *accessRecord, bucket string, standby *protocol.Standby) {
	access.Revoked = slices.DeleteFunc(slices.Clone(access.Revoked), func(revoked revokedCredential) bool {
		return revoked.IsReset && revoked.isForBucket(bucket) && (revoked.RevokedAt.IsZero() || !revoked.RevokedAt.Before(standby.SourceFailedOverAt))
	})
}

// mayStoreStandby requires the administrator of all that a failover would change.
func mayStoreStandby(sender *clustermap.Credential, bucket string, standby *protocol.Standby) bool {
	if standby == nil {
		return true
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(standby.Credentials)), func(copied clustermap.Credential) bool { return copied.Bucket == "" }) {
		bucket = ""
	}
	return sender.Allows(clustermap.VerbAdmin, bucket, "")
}

// planStandby changes bucket, and returns the credentials' record if that changes too.
func planStandby(current *state, name string, bucket *clustermap.Bucket, standby *protocol.Standby) (*accessRecord, error) {
	for accessKey, credential := range standby.Credentials {
		if err := validateNewCredential(accessKey, credential); err != nil {
			return nil, err
		} else if !credential.MayBeCopied(name) {
			return nil, newInvalidError("the copied credential %s has an administrative verb, or is for another bucket than %q", accessKey, name)
		}
	}
	credentials, access := cloneMap(standby.Credentials), current.access
	if len(credentials) > 0 && !standby.OnlyRevokes {
		forgetRevocations(&access, name, standby)
	}
	maps.DeleteFunc(credentials, func(accessKey string, _ clustermap.Credential) bool {
		_, isStored := current.access.Standby[name][accessKey]
		return access.isRevoked(accessKey) || standby.OnlyRevokes && !isStored
	})
	if bucket.Backup.CredentialCount = len(credentials); !standby.OnlyRevokes {
		bucket.Backup.Standby = standby.Settings
	}
	if stored := current.access.Standby[name]; len(stored)+len(credentials) == 0 || reflect.DeepEqual(stored, credentials) {
		return nil, nil
	}
	access.Standby = access.Standby.replace(name, credentials)
	return &access, nil
}

// activateSettings replaces none of the bucket's own settings. It leaves the lock to its caller.
func activateSettings(bucket *clustermap.Bucket) (needsLock bool) {
	standby := bucket.Backup.Standby
	if len(bucket.Lifecycle) == 0 {
		bucket.Lifecycle = standby.Lifecycle
	}
	if !bucket.Quota.IsSet() {
		bucket.Quota = standby.Quota
	}
	// A lock needs a period, so it stays in the standby until the bucket has one.
	needsLock, hasPeriod := standby.IsLocked && !bucket.Policy.IsLocked, bucket.Policy.Retention != 0 || bucket.Policy.UndeletePeriod != 0
	bucket.Backup.Standby = clustermap.StandbySettings{IsLocked: needsLock && !hasPeriod}
	return needsLock && hasPeriod
}

// activateCredentials replaces no credential that the cluster has.
func activateCredentials(current *state, bucket *clustermap.Bucket, access *accessRecord, name string) {
	if bucket.Backup.CredentialCount > 0 { // Otherwise any are those of a deleted bucket.
		credentials := cloneMap(access.Standby[name])
		for _, accessKey := range slices.Sorted(maps.Keys(credentials)) {
			if _, exists := access.Credentials[accessKey]; !exists && current.HasLevel(clustermap.Level4) {
				access.Enabled = append(slices.Clip(access.Enabled), xxh3.HashString(accessKey))
			}
		}
		maps.Copy(credentials, access.Credentials)
		access.Credentials = credentials
	}
	bucket.Backup.CredentialCount, access.Standby = 0, access.Standby.replace(name, nil)
}

// planBucketAndAccess sets the bucket name, and access unless it is nil.
func planBucketAndAccess(current *state, name string, bucket *clustermap.Bucket, access *accessRecord) (*delta, error) {
	changes, err := planBucketRecords(current, map[string]*clustermap.Bucket{name: bucket})
	if err != nil || access == nil {
		return changes, err
	}
	access.Buckets = map[string]clustermap.Bucket{} // planBucketRecords has moved any to their pages.
	if _, err := planAccess(current, *access); err != nil {
		return nil, err
	}
	changes.setAccess(*access)
	return changes, nil
}
