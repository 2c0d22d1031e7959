package clustermap

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Backup is the state of a bucket that `import --follow` writes. It needs Level3.
type Backup struct {
	// Version is that of the map in which the first Follower was stored. It is 0 if the bucket is no backup.
	Version uint64 `json:"version,omitempty"`
	// FailedOverAt, unless zero, is when the bucket became the main copy. No follower may write it.
	FailedOverAt time.Time       `json:"failed_over_at,omitzero"`
	Standby      StandbySettings `json:"standby,omitzero"`
	// CredentialCount is the copied credentials, which are disabled until the failover.
	CredentialCount int `json:"credential_count,omitempty"`
	// ResetAt, unless zero, is the time of the last reset, which has confirmed the deletes before it. It needs Level4.
	ResetAt time.Time `json:"reset_at,omitzero"`
	// HasFailedBack means that the last reset has ended a failover of the bucket. It needs Level4.
	HasFailedBack bool `json:"has_failed_back,omitempty"`
	// HasConfirmedExpiries means that the last reset has ended an ExpirySuspension, outside a failback. It needs Level4.
	HasConfirmedExpiries bool `json:"has_confirmed_expiries,omitempty"`
}

// ExpirySuspension starts the FollowerProgress.Suspension of a follower that would delete tiles in Failover.Expiries.
const ExpirySuspension = "the source's own lifecycle rules had expired tiles by its failover"

// StandbySettings is the source's settings that only a failover puts in force: they would delete tiles, refuse copies,
// or be irreversible.
type StandbySettings struct {
	Lifecycle []LifecycleRule `json:"lifecycle,omitempty"`
	Quota     Quota           `json:"quota,omitzero"`
	IsLocked  bool            `json:"is_locked,omitempty"`
}

// MayBeCopied reports whether a second site of bucket may get the credential: it can reach only tiles, and those of bucket.
func (c *Credential) MayBeCopied(bucket string) bool {
	tileVerbs := []Verb{VerbRead, VerbList, VerbWrite, VerbCreate, VerbDelete, VerbImport}
	return (c.Bucket == "" || c.Bucket == bucket) && !slices.ContainsFunc(c.Verbs, func(verb Verb) bool { return !slices.Contains(tileVerbs, verb) })
}

// BackupSummary sums up all partitions of a follower.
type BackupSummary struct {
	// CompleteUntil is the least of the partitions, and zero if one is missing.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// HasAllDeletes means that CompleteUntil is not zero, and covers every delete.
	HasAllDeletes bool `json:"has_all_deletes,omitempty"`
	// CopiedUntil is CompleteUntil for FollowerProgress.CopiedUntil.
	CopiedUntil time.Time `json:"copied_until,omitzero"`
	// ReadUntil is CompleteUntil for FollowerProgress.GetReadUntil.
	ReadUntil time.Time `json:"read_until,omitzero"`
	// FailedPutPartitions has the number of each partition with FollowerProgress.HasFailedPut.
	FailedPutPartitions []int `json:"failed_put_partitions,omitempty"`
	// MissedNameCount is the sum of the partitions.
	MissedNameCount uint64 `json:"missed_name_count,omitempty"`
	// ResetAt and HasConfirmedExpiries are those of Backup. They are the only fields in the response to a request for the origins.
	ResetAt              time.Time `json:"reset_at,omitzero"`
	HasConfirmedExpiries bool      `json:"has_confirmed_expiries,omitempty"`
	// BackupVersion is Backup.Version. A control leader of an earlier release sets neither this field nor CopiedUntil.
	BackupVersion uint64 `json:"backup_version,omitempty"`
}

// Origin is a directory whose tiles reach a backup, through one follower or a chain of them.
type Origin struct {
	// BucketID is a hash of the cluster's ID and the bucket's creation time.
	BucketID uint64 `json:"bucket_id"`
	Prefix   string `json:"prefix,omitempty"`
}

// Overlaps reports whether a key can be in both directories.
func (o Origin) Overlaps(other Origin) bool {
	return o.BucketID == other.BucketID && ArePrefixesNested(o.Prefix, other.Prefix)
}

// Failover describes the time in which a directory was a backup, which a failback must not mistake for later changes.
type Failover struct {
	At time.Time `json:"at"`
	// Source is what the directory followed, and CopiedUntil that of BackupSummary. Both are zero if unknown.
	Source      Origin    `json:"source,omitzero"`
	CopiedUntil time.Time `json:"copied_until,omitzero"`
	// HasRetention means that the bucket may have dated its copies by their arrival.
	HasRetention bool `json:"has_retention,omitempty"`
	// Expiries has the tiles that the bucket's lifecycle rules had expired by At.
	Expiries []Expiry `json:"expiries,omitempty"`
}

// Expiry selects the tiles under Prefix that were modified before Cutoff.
type Expiry struct {
	Prefix string    `json:"prefix,omitempty"`
	Cutoff time.Time `json:"cutoff"`
}

// ListExpiries returns what rules have expired by now, among the keys that start with prefix.
func ListExpiries(rules []LifecycleRule, prefix string, now time.Time) (expiries []Expiry) {
	for _, rule := range rules {
		if cutoff, isDue := rule.GetCutoff(now); isDue && ArePrefixesNested(rule.Prefix, prefix) {
			expiries = append(expiries, Expiry{Prefix: max(rule.Prefix, prefix), Cutoff: cutoff})
		}
	}
	return expiries
}

// IsExpired reports whether one of expiries selects a tile.
func IsExpired(expiries []Expiry, key string, modifiedAt time.Time) bool {
	return slices.ContainsFunc(expiries, func(expiry Expiry) bool {
		return strings.HasPrefix(key, expiry.Prefix) && modifiedAt.Before(expiry.Cutoff)
	})
}

// ArePrefixesNested reports whether a key can start with both prefixes.
func ArePrefixesNested(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }

// FollowerName identifies what one process of `import --follow` writes.
type FollowerName struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix,omitempty"`
	// Partition counts from 1 to PartitionCount.
	Partition      int `json:"partition"`
	PartitionCount int `json:"partition_count"`
}

// Follower is the stored state of one process of `import --follow`. The control group replicates it beside the map, so
// that its frequent changes are sent to no other node. It needs Level3.
type Follower struct {
	FollowerName
	// Source is the BUCKET/PREFIX that is followed.
	Source string `json:"source"`
	// Owner is a random name of the process that may save Progress, or empty. Sequence orders its saves.
	Owner    string `json:"owner,omitempty"`
	Sequence uint64 `json:"sequence,omitempty"`
	// SavedAt is by the control leader's clock.
	SavedAt  time.Time        `json:"saved_at"`
	Progress FollowerProgress `json:"progress"`
	// Summary is set only in the response to a request.
	Summary BackupSummary `json:"summary,omitzero"`
	// Failover is set only in the response to a request for the origins of a bucket that has failed over.
	Failover *Failover `json:"failover,omitempty"`
}

// GetDestinationDirectory converts the name of a directory in the source.
func (f *Follower) GetDestinationDirectory(directory string) string {
	_, sourcePrefix, _ := strings.Cut(f.Source, "/")
	return f.Prefix + strings.TrimPrefix(directory, sourcePrefix)
}

// FollowerProgress is the part of a Follower that its process sets.
type FollowerProgress struct {
	// Cursor is that of the source's change feed. All changes before it have been copied.
	Cursor string `json:"cursor,omitempty"`
	// DiscardedCursor is the Cursor from before a forced recovery of this cluster. It identifies the source.
	DiscardedCursor string `json:"discarded_cursor,omitempty"`
	// Origins has the source, and all that the source itself follows.
	Origins []Origin `json:"origins,omitempty"`
	// IsComparing means that the feed has not reached its end since it started without a cursor.
	IsComparing bool `json:"is_comparing,omitempty"`
	// CompleteUntil, unless zero, is a time of the source. The destination has every change that was acknowledged by then.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// CopiedUntil, unless zero, replaces CompleteUntil for tiles, while that waits for a legal hold or a retention.
	CopiedUntil time.Time `json:"copied_until,omitzero"`
	// ReadUntil is CompleteUntil for the puts that the process has tried to copy. No pending key or delete holds it back.
	ReadUntil time.Time `json:"read_until,omitzero"`
	// HasFailedPut means that the destination may lack a put from before ReadUntil.
	HasFailedPut bool `json:"has_failed_put,omitempty"`
	// MissedNameCount rises when the source has deleted a key from before ReadUntil that the process has not copied yet.
	MissedNameCount uint64 `json:"missed_name_count,omitempty"`
	// ComparedHoldVersion is the last LegalHold.Version of this cluster under which the process has copied the expired tiles.
	ComparedHoldVersion uint64 `json:"compared_hold_version,omitempty"`
	// ComparedRetention is the same for the bucket's retention.
	ComparedRetention time.Duration `json:"compared_retention,omitempty"`
	// Deletes means that the process runs with --delete.
	Deletes bool `json:"deletes,omitempty"`
	// Suspension, unless empty, is why the process neither deletes tiles nor replaces newer ones.
	Suspension string `json:"suspension,omitempty"`
	// DeleteScans is the pending searches for deletes that the feed has not named.
	DeleteScans []DeleteScan `json:"delete_scans,omitempty"`
	// ProtectedDirectories has the source's names for the directories in which a hold or the retention has denied a delete.
	ProtectedDirectories []string `json:"protected_directories,omitempty"`
	// DeleteCounts has the hours of the last day in which the process has deleted tiles, in ascending order.
	DeleteCounts []DeleteCount `json:"delete_counts,omitempty"`
	// Only the followers of an earlier release set TileCount, PeakTileCount and PeakSince.
	TileCount     int64     `json:"tile_count,omitempty"`
	PeakTileCount int64     `json:"peak_tile_count,omitempty"`
	PeakSince     time.Time `json:"peak_since,omitzero"`
	// IncompleteSlides has the most recently changed slide first. HasUnlistedSlidesUntil, unless zero, is the last change
	// of a further one that did not fit.
	IncompleteSlides       []IncompleteSlide `json:"incomplete_slides,omitempty"`
	HasUnlistedSlidesUntil time.Time         `json:"has_unlisted_slides_until,omitzero"`
	// FailedTileCount is the tiles that could not be copied. They keep Cursor and CompleteUntil from advancing.
	FailedTileCount int `json:"failed_tile_count,omitempty"`
	// Error is the last error, unless a round has succeeded since.
	Error string `json:"error,omitempty"`
	// ConfiguredAt, unless zero, is when the first partition last copied the whole configuration, by its own clock.
	ConfiguredAt time.Time `json:"configured_at,omitzero"`
	// StandbyCluster is a hash of the ID of the cluster that the copied credentials are from.
	StandbyCluster uint64 `json:"standby_cluster,omitempty"`
	// HasOtherError means that the copy of the configuration or the audit log, or a purge, has failed.
	HasOtherError bool `json:"has_other_error,omitempty"`
}

// GetReadUntil returns ReadUntil, or what stands for it in the progress of an earlier release.
func (p *FollowerProgress) GetReadUntil() time.Time {
	return cmp.Or(p.ReadUntil, p.CopiedUntil, p.CompleteUntil)
}

// DeleteScan visits the destination's slides under Prefix. Cursor is that of the destination's change feed.
type DeleteScan struct {
	Prefix string `json:"prefix,omitempty"`
	Cursor string `json:"cursor,omitempty"`
	// CompleteUntil bounds FollowerProgress.CompleteUntil until the scan has ended.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// IsConfirmed means that the operator has asked for the scan, by a reset or by adding --delete. Its deletes are not counted.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
}

// DeleteCount has the deletes of one hour. It is stored before they are sent.
type DeleteCount struct {
	Hour         time.Time `json:"hour"`
	DeletedCount int64     `json:"deleted_count"`
	// TileCount is the most tiles that the partition was found to have in that hour, or 0.
	TileCount int64 `json:"tile_count,omitempty"`
}

// IncompleteSlide is a slide of the destination that is being copied, has failed, or has changed without a completion.
type IncompleteSlide struct {
	Slide     string    `json:"slide"`
	ChangedAt time.Time `json:"changed_at"`
}

func (n FollowerName) String() string {
	text := fmt.Sprintf("%q", n.Bucket+"/"+n.Prefix)
	if n.PartitionCount > 1 {
		text += fmt.Sprintf(" (partition %d/%d)", n.Partition, n.PartitionCount)
	}
	return text
}

// CountRecoveries returns a number that changes with each forced recovery, and with no split. It counts the generations
// relative to that of the control group, which the child of a split inherits.
func (m *Map) CountRecoveries() int64 {
	inherited := int64(m.Control.Recovery.Generation)
	count := inherited << 48
	for _, group := range slices.Concat(m.Shards, m.PendingShards) {
		count += int64(group.Recovery.Generation) - inherited
	}
	return count
}
