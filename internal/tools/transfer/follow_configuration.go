package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file copies a bucket's settings and credentials.

// Copy names something that a follower copies besides tiles.
type Copy string

// The values of Follow.Copies.
const (
	CopySettings    Copy = "settings"
	CopyHolds       Copy = "holds"
	CopyCredentials Copy = "credentials"
	CopyPurges      Copy = "purges"
)

// standbyIntervalCount is the intervals after which an unchanged standby is stored again, because a revocation at the
// destination removes credentials from it.
const standbyIntervalCount = 12

// pendingProtection is a legal hold or a retention of the source that the destination lacks. It would deny the changes
// that preceded it, so it waits until every partition has those.
type pendingProtection struct {
	seenAt time.Time
	// previousUntil is the follower's CompleteUntil at seenAt, which must not advance without the protection.
	previousUntil time.Time
	// completeUntil is that of the first synced read of the feed after seenAt, or zero.
	completeUntil time.Time
}

type pendingRetention struct {
	pendingProtection
	period time.Duration
}

// advanceProtection is called once in each round, with the time of its page. It reports whether the protection may be set.
func (f *follower) advanceProtection(pending *pendingProtection, completeUntil time.Time) (isReady bool) {
	if pending.seenAt.IsZero() {
		pending.seenAt, pending.previousUntil = time.Now(), f.progress.CompleteUntil
	} else if pending.completeUntil.IsZero() {
		pending.completeUntil = completeUntil
	}
	summary := f.getSummary()
	return !pending.completeUntil.IsZero() && !cmp.Or(summary.CopiedUntil, summary.CompleteUntil).Before(pending.completeUntil)
}

// limitByPendingProtections does not limit completeUntil while status reports a failed copy of the configuration, or under a
// control leader without BackupSummary.CopiedUntil, for which the protections would then wait forever.
func (f *follower) limitByPendingProtections(completeUntil time.Time) time.Time {
	if summary := f.summary.Load(); f.configurationError != nil || summary != nil && summary.BackupVersion == 0 {
		return completeUntil
	}
	for _, pending := range f.pendingHolds {
		completeUntil = getEarlierTime(completeUntil, pending.previousUntil)
	}
	for _, previousUntil := range f.heldComparison.previousUntil {
		completeUntil = getEarlierTime(completeUntil, previousUntil)
	}
	if f.pendingRetention != nil && f.progress.Suspension == "" {
		completeUntil = getEarlierTime(completeUntil, f.pendingRetention.previousUntil)
	}
	return completeUntil
}

func (j *Follow) isCopied(copied Copy) bool { return slices.Contains(j.Copies, copied) }

func (j *Follow) validateCopies() error {
	switch {
	case len(j.Copies) > 0 && (j.SourceLocation.Prefix != "" || j.Destination.Prefix != ""):
		return errors.New("--copy needs whole buckets as the source and the destination")
	case j.isCopied(CopyCredentials) && j.SourceLocation.Bucket != j.Destination.Bucket:
		return errors.New("--copy credentials needs the same bucket name at both sites, because credentials and tokens contain it")
	case j.isCopied(CopyPurges) && (!j.Deletes || j.AuditBucket == ""):
		return errors.New("--copy purges needs --delete and --audit-bucket")
	case j.AuditBucket == j.Destination.Bucket:
		return errors.New("--audit-bucket must not be the destination")
	}
	return nil
}

// readConfiguration reads the credentials only if they have changed, because the source's audit log records that.
func (f *follower) readConfiguration(ctx context.Context) (s3client.Configuration, error) {
	source, err := f.Source.ReadConfiguration(ctx, false)
	if source.Credentials = f.configuration.Credentials; err == nil && f.Partition.Index == 0 && f.isCopied(CopyCredentials) && source.CredentialsHash != f.configuration.CredentialsHash {
		source, err = f.Source.ReadConfiguration(ctx, true)
	}
	if err != nil {
		return source, fmt.Errorf("read the configuration of the source, which needs the verb backup: %w", err)
	}
	f.configuration = source
	return source, nil
}

// checkCopies finds a missing grant of the source at the start.
func (f *follower) checkCopies(ctx context.Context) error {
	if f.isCopied(CopyHolds) || f.isCopied(CopySettings) || f.isCopied(CopyCredentials) {
		if _, err := f.readConfiguration(ctx); err != nil {
			return err
		}
	}
	if f.AuditBucket != "" {
		if _, err := f.Source.ListAuditKeys(ctx, "~"); err != nil {
			return fmt.Errorf("list the audit log of the source, which needs the verb audit without a bucket: %w", err)
		}
	}
	return nil
}

// copyConfiguration follows the read of a round's changes, and precedes their copies. Every partition releases holds, since
// its deletes need that. The first one copies the rest. A source that may have lost data only adds holds, and
// revokes credentials.
func (f *follower) copyConfiguration(ctx context.Context, completeUntil time.Time) error {
	isFirst, isSuspended := f.Partition.Index == 0, f.progress.Suspension != ""
	if !f.isCopied(CopyHolds) && !f.isCopied(CopySettings) && (!isFirst || !f.isCopied(CopyCredentials)) {
		return nil
	}
	// A hold that the first partition sets after this listing must not pass for one that the source has released.
	var storedHolds []client.LegalHold
	var holdError error
	if f.mayHaveStaleHold = f.isCopied(CopyHolds); f.mayHaveStaleHold {
		storedHolds, holdError = f.store.ListLegalHolds(ctx, f.Destination.Bucket, "")
	}
	source, err := f.readConfiguration(ctx)
	if err == nil {
		err = f.confirmSource(ctx)
	}
	if err != nil {
		return err
	}
	err = f.runAsOwner(ctx, func(ctx context.Context) error {
		if holdError == nil {
			holdError = f.planHeldComparison(ctx, indexHolds(storedHolds), &source)
		}
		if f.isCopied(CopyHolds) && holdError == nil {
			holdError = f.copyHolds(ctx, storedHolds, source.LegalHolds, completeUntil)
		}
		if isFirst && !isSuspended && f.isCopied(CopySettings) {
			return errors.Join(holdError, f.copySettings(ctx, source.Bucket, completeUntil))
		}
		return holdError
	})
	if isFirst && (f.isCopied(CopySettings) || f.isCopied(CopyCredentials)) {
		err = errors.Join(err, f.storeStandby(ctx, source))
	}
	if err != nil {
		return fmt.Errorf("copy the configuration: %w", err)
	} else if isFirst && !isSuspended {
		f.progress.ConfiguredAt = time.Now().UTC()
	}
	return nil
}

// copySettings only extends the destination's periods.
func (f *follower) copySettings(ctx context.Context, source clustermap.Bucket, completeUntil time.Time) error {
	own, err := f.store.GetBucket(ctx, f.Destination.Bucket)
	if err == nil && source.CORS != own.CORS {
		err = f.store.SetBucketCORS(ctx, own.Name, source.CORS)
	}
	if err != nil {
		return err
	}
	var settings client.BucketSettings
	if source.Policy.UndeletePeriod > own.Policy.UndeletePeriod {
		settings.UndeletePeriod = &source.Policy.UndeletePeriod
	}
	if source.Policy.Retention <= own.Policy.Retention {
		f.pendingRetention = nil
	} else if f.pendingRetention == nil || f.pendingRetention.period != source.Policy.Retention {
		f.pendingRetention = &pendingRetention{period: source.Policy.Retention}
	}
	if f.pendingRetention != nil && f.advanceProtection(&f.pendingRetention.pendingProtection, completeUntil) {
		if settings.Retention = &source.Policy.Retention; own.Policy.Retention == 0 {
			settings.MetadataGraceTime = &source.Policy.MetadataGraceTime
		}
	}
	// A shorter grace time would deny the copy of an overwrite that the source has accepted. A grace time of 0 stays,
	// because only that keeps a source from replacing the metadata.
	if own.Policy.MetadataGraceTime > 0 && !own.Policy.IsLocked && source.Policy.MetadataGraceTime > own.Policy.MetadataGraceTime {
		settings.MetadataGraceTime = &source.Policy.MetadataGraceTime
	}
	if source.HasWholeDirectories && !own.HasWholeDirectories {
		settings.HasWholeDirectories = &source.HasWholeDirectories
	}
	if settings == (client.BucketSettings{}) {
		return nil
	}
	// The next round reads the periods again if another caller has extended them.
	settings.OnlyExtends = true
	if err = f.store.SetBucketSettings(ctx, own.Name, settings); err == nil && settings.Retention != nil {
		f.pendingRetention = nil
	} else if errors.Is(err, client.ErrShorterPeriod) {
		return nil
	}
	return err
}

// storeStandby copies only revocations during a suspension, and only those of the cluster that the credentials are from.
func (f *follower) storeStandby(ctx context.Context, source s3client.Configuration) error {
	standby := &protocol.Standby{Credentials: source.Credentials, OnlyRevokes: f.progress.Suspension != "", SourceFailedOverAt: source.Bucket.Backup.FailedOverAt}
	cursor, err := client.DescribeCursor(f.roundCursor)
	if err != nil {
		return err
	}
	if !standby.OnlyRevokes {
		f.progress.StandbyCluster = cursor.Identity.Cluster
	} else if f.progress.StandbyCluster != cursor.Identity.Cluster || f.getSummary().BackupVersion == 0 {
		return nil // A control leader of an earlier release would ignore OnlyRevokes.
	}
	if bucket := source.Bucket; f.isCopied(CopySettings) {
		standby.Settings = clustermap.StandbySettings{Lifecycle: bucket.Lifecycle, Quota: bucket.Quota, IsLocked: bucket.Policy.IsLocked}
	}
	if reflect.DeepEqual(standby, f.storedStandby) && time.Since(f.standbyStoredAt) < standbyIntervalCount*f.Interval {
		return nil
	}
	f.storedStandby = nil
	err = f.saveRecord(ctx, standby)
	if err == nil {
		f.storedStandby, f.standbyStoredAt = standby, time.Now()
	}
	return err
}
