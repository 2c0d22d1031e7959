package control

import (
	"maps"
	"reflect"
	"slices"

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
	bucket.Backup.Standby, bucket.Backup.CredentialCount = standby.Settings, len(standby.Credentials)
	if stored := current.access.Standby[name]; len(stored)+len(standby.Credentials) == 0 || reflect.DeepEqual(stored, standby.Credentials) {
		return nil, nil
	}
	access := current.access
	access.Standby = access.Standby.replace(name, standby.Credentials)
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
	bucket.Backup.Standby = clustermap.StandbySettings{}
	return standby.IsLocked && !bucket.Policy.IsLocked && (bucket.Policy.Retention != 0 || bucket.Policy.UndeletePeriod != 0)
}

// activateCredentials replaces no credential that the cluster has.
func activateCredentials(bucket *clustermap.Bucket, access *accessRecord, name string) {
	if bucket.Backup.CredentialCount > 0 { // Otherwise any are those of a deleted bucket.
		credentials := cloneMap(access.Standby[name])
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
