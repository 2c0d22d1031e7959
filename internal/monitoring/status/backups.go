package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// maxReplicationLag is the lag from which a backup gets a warning.
const maxReplicationLag = 5 * time.Minute

// Backup sums up the partitions of one `import --follow`.
type Backup struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
	Source string `json:"source"`
	// CompleteUntil is a time of the source: every change that was acknowledged by then is here. It and LagSeconds are
	// absent until every partition has copied everything once.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	LagSeconds    *float64  `json:"lag_seconds,omitempty"`
	FailedOverAt  time.Time `json:"failed_over_at,omitzero"`
	// IncompleteSlides lacks the oldest ones if HasUnlistedSlides.
	IncompleteSlides  []string `json:"incomplete_slides"`
	HasUnlistedSlides bool     `json:"has_unlisted_slides,omitempty"`
	FailedTileCount   int      `json:"failed_tile_count"`
	// ProtectedDirectories has those in which a hold or the retention keeps a tile that the source has deleted.
	ProtectedDirectories []string `json:"protected_directories,omitempty"`
	// HasOtherError is that of any partition. CredentialCount is the copied credentials that a failover enables.
	HasOtherError   bool `json:"has_other_error,omitempty"`
	CredentialCount int  `json:"credential_count"`
	// ConfiguredAt is the last copy of the settings, holds and credentials. CopiesDeletes is false if any partition lacks --delete.
	ConfiguredAt  time.Time `json:"configured_at,omitzero"`
	CopiesDeletes bool      `json:"copies_deletes"`
	// Standby is the copied settings that are not in force.
	Standby clustermap.StandbySettings `json:"standby,omitzero"`
	// Suspension is that of the first partition that has one.
	Suspension     string            `json:"suspension,omitempty"`
	PartitionCount int               `json:"partition_count"`
	Partitions     []BackupPartition `json:"partitions"`
}

// BackupPartition has the fields of one clustermap.Follower.
type BackupPartition struct {
	Number               int       `json:"number"`
	SavedAt              time.Time `json:"saved_at"`
	CompleteUntil        time.Time `json:"complete_until,omitzero"`
	IsComparing          bool      `json:"is_comparing"`
	IsScanningForDeletes bool      `json:"is_scanning_for_deletes"`
	Error                string    `json:"error,omitempty"`
}

// IsFollowing is false after a failover.
func (b *Backup) IsFollowing() bool { return b.FailedOverAt.IsZero() }

// GetName returns BUCKET/PREFIX.
func (b *Backup) GetName() string { return b.Bucket + "/" + b.Prefix }

func (b *Backup) addFollower(follower *clustermap.Follower) {
	progress := &follower.Progress
	b.CopiesDeletes, b.ConfiguredAt = progress.Deletes && (b.CopiesDeletes || len(b.Partitions) == 0), cmp.Or(b.ConfiguredAt, progress.ConfiguredAt)
	b.Partitions = append(b.Partitions, BackupPartition{
		Number: follower.Partition, SavedAt: follower.SavedAt, CompleteUntil: progress.CompleteUntil,
		IsComparing: progress.IsComparing, IsScanningForDeletes: len(progress.DeleteScans) > 0, Error: progress.Error,
	})
	for _, incomplete := range progress.IncompleteSlides {
		b.IncompleteSlides = append(b.IncompleteSlides, incomplete.Slide)
	}
	for _, directory := range progress.ProtectedDirectories {
		b.ProtectedDirectories = append(b.ProtectedDirectories, follower.GetDestinationDirectory(directory))
	}
	b.HasUnlistedSlides = b.HasUnlistedSlides || !progress.HasUnlistedSlidesUntil.IsZero()
	b.HasOtherError = b.HasOtherError || progress.HasOtherError
	b.FailedTileCount, b.Suspension = b.FailedTileCount+progress.FailedTileCount, cmp.Or(b.Suspension, progress.Suspension)
}

// summarizeBackups returns the backups of followers, ordered by name.
func summarizeBackups(followers []clustermap.Follower, buckets map[string]clustermap.Bucket, now time.Time) (backups []Backup) {
	followers = slices.SortedFunc(slices.Values(followers), func(a, b clustermap.Follower) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Partition, b.Partition))
	})
	for index := range followers {
		follower := &followers[index]
		if index == 0 || follower.Bucket != followers[index-1].Bucket || follower.Prefix != followers[index-1].Prefix {
			backups = append(backups, Backup{
				Bucket: follower.Bucket, Prefix: follower.Prefix, Source: follower.Source, PartitionCount: follower.PartitionCount,
				IncompleteSlides: []string{},
			})
		}
		backups[len(backups)-1].addFollower(follower)
	}
	for index := range backups {
		backup := &backups[index]
		slices.Sort(backup.IncompleteSlides)
		backup.ProtectedDirectories = slices.Compact(slices.Sorted(slices.Values(backup.ProtectedDirectories)))
		slowest := slices.MinFunc(backup.Partitions, func(a, b BackupPartition) int { return a.CompleteUntil.Compare(b.CompleteUntil) })
		if len(backup.Partitions) == backup.PartitionCount && !slowest.CompleteUntil.IsZero() {
			backup.CompleteUntil, backup.LagSeconds = slowest.CompleteUntil, new(max(now.Sub(slowest.CompleteUntil), 0).Seconds())
		}
	}
	// A recovery of the control group loses the followers' records.
	for name, bucket := range buckets {
		if bucket.Backup.Version != 0 && !slices.ContainsFunc(backups, func(backup Backup) bool { return backup.Bucket == name }) {
			backups = append(backups, Backup{
				Bucket: name, PartitionCount: 1, IncompleteSlides: []string{}, Partitions: []BackupPartition{},
			})
		}
	}
	for index := range backups {
		state := buckets[backups[index].Bucket].Backup
		backups[index].FailedOverAt, backups[index].CredentialCount, backups[index].Standby = state.FailedOverAt, state.CredentialCount, state.Standby
	}
	slices.SortStableFunc(backups, func(a, b Backup) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return backups
}

// addBackups sets Backups and ReplicationLagSeconds. Its warnings name no slide, because the verb monitor shows them.
func (s *Status) addBackups(v *view, now time.Time) {
	if v.controlLeader == 0 || v.nodes[v.controlLeader-1] == nil {
		return
	}
	s.Backups = summarizeBackups(v.nodes[v.controlLeader-1].Followers, v.clusterMap.Buckets, now)
	var lags []float64
	isKnown := true
	for index := range s.Backups {
		if backup := &s.Backups[index]; backup.IsFollowing() {
			s.addBackupWarnings(backup)
			if isKnown = isKnown && backup.LagSeconds != nil; isKnown {
				lags = append(lags, *backup.LagSeconds)
			}
		}
	}
	if isKnown && len(lags) > 0 {
		s.ReplicationLagSeconds = new(slices.Max(lags))
	}
}

func (s *Status) addBackupWarnings(backup *Backup) {
	switch name := backup.GetName(); {
	case len(backup.Partitions) < backup.PartitionCount:
		s.addWarning("the backup %q has followers for only %d of its %d partitions", name, len(backup.Partitions), backup.PartitionCount)
	case backup.LagSeconds == nil:
		s.addWarning("the backup %q is not complete: its first comparison has not ended", name)
	case *backup.LagSeconds > maxReplicationLag.Seconds():
		s.addWarning("the backup %q is complete only until %s", name, backup.CompleteUntil.Format(time.RFC3339))
	}
	if backup.FailedTileCount > 0 {
		s.addWarning("the backup %q lacks %d tiles that its follower could not copy", backup.GetName(), backup.FailedTileCount)
	}
	if backup.HasOtherError {
		s.addWarning("the backup %q fails to copy the configuration, the audit log or the purges of its source", backup.GetName())
	}
	if backup.Suspension != "" {
		s.addWarning("the backup %q deletes nothing and keeps its newer tiles until `stripeseal backup reset`, because %s", backup.GetName(), backup.Suspension)
	}
}

// printGaps writes what the backup lacks from before CompleteUntil.
func (b *Backup) printGaps(table io.Writer) {
	if b.Suspension != "" {
		fmt.Fprintf(table, "\tit lacks the deletes, releases, settings and new credentials since its suspension: %s\n", escapeText(b.Suspension))
	} else if !b.CopiesDeletes && len(b.Partitions) > 0 {
		fmt.Fprintln(table, "\tit lacks the deletes, because a follower runs without --delete")
	}
	if b.HasOtherError && !b.ConfiguredAt.IsZero() {
		fmt.Fprintf(table, "\tit may lack the holds, settings and revocations since %s\n", b.ConfiguredAt.Format(time.RFC3339))
	} else if b.HasOtherError {
		fmt.Fprintln(table, "\tits copy of the configuration, the audit log or the purges fails")
	}
	if b.FailedTileCount > 0 {
		fmt.Fprintf(table, "\tit lacks %d later tiles that could not be copied\n", b.FailedTileCount)
	}
}

// PrintDetails writes the backup as rows of a table, with at most maxSlideCount incomplete slides.
func (b *Backup) PrintDetails(table io.Writer, maxSlideCount int) {
	state := "not complete yet"
	if b.LagSeconds != nil {
		state = fmt.Sprintf("complete until %s (%.0f s ago)", b.CompleteUntil.Format(time.RFC3339), *b.LagSeconds)
	}
	if !b.IsFollowing() {
		state += ", failed over at " + b.FailedOverAt.Format(time.RFC3339)
	}
	if b.CredentialCount > 0 {
		state += fmt.Sprintf(", with %d credentials for a failover", b.CredentialCount)
	}
	fmt.Fprintf(table, "Backup:\t%q of %q is %s\n", b.GetName(), b.Source, state)
	b.printGaps(table)
	for _, partition := range b.Partitions {
		if partition.Error != "" {
			fmt.Fprintf(table, "\tpartition %d/%d at %s: %s\n", partition.Number, b.PartitionCount, partition.SavedAt.Format(time.RFC3339), escapeText(partition.Error))
		}
	}
	for _, slide := range b.IncompleteSlides[:min(len(b.IncompleteSlides), maxSlideCount)] {
		fmt.Fprintf(table, "\tincomplete slide %q\n", slide)
	}
	if count := len(b.IncompleteSlides) - maxSlideCount; count > 0 {
		fmt.Fprintf(table, "\t%d more incomplete slides are in status --json\n", count)
	}
	for _, directory := range b.ProtectedDirectories[:min(len(b.ProtectedDirectories), maxSlideCount)] {
		fmt.Fprintf(table, "\ta hold or the retention keeps tiles in %q that the source has deleted\n", directory)
	}
	if b.HasUnlistedSlides {
		fmt.Fprintln(table, "\tolder incomplete slides are not recorded; the change feed of this bucket shows which slides are completed")
	}
}
