package transfer

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file copies a bucket's settings, legal holds and credentials.

// Copy names something that a follower copies besides tiles.
type Copy string

// The values of Follow.Copies.
const (
	CopySettings    Copy = "settings"
	CopyHolds       Copy = "holds"
	CopyCredentials Copy = "credentials"
	CopyPurges      Copy = "purges"
)

const (
	// copiedReasonPrefix marks the holds that a follower has set, which are the only ones that it releases.
	copiedReasonPrefix = "copied from the source: "
	maxReasonLength    = 1024
	// maxHoldDelay bounds the wait of a hold for the overwrites that preceded it.
	maxHoldDelay = 5 * time.Minute
)

// pendingHold is a hold of the source that the destination lacks.
type pendingHold struct {
	seenAt time.Time
	// completeUntil is that of the first synced read of the feed after seenAt, or zero.
	completeUntil time.Time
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
// its deletes need that. The first one copies the rest. A source that may have lost data only adds holds.
func (f *follower) copyConfiguration(ctx context.Context, completeUntil time.Time) error {
	isFirst, isSuspended := f.Partition.Index == 0, f.progress.Suspension != ""
	if !f.isCopied(CopyHolds) && (!isFirst || !f.isCopied(CopySettings) && !f.isCopied(CopyCredentials)) {
		return nil
	}
	source, err := f.readConfiguration(ctx)
	if err == nil {
		err = f.confirmWrite(ctx, true)
	}
	if err != nil {
		return err
	}
	if f.isCopied(CopyHolds) {
		err = f.copyHolds(ctx, source.LegalHolds, completeUntil)
	}
	if isFirst && !isSuspended && f.isCopied(CopySettings) {
		err = errors.Join(err, f.copySettings(ctx, source.Bucket))
	}
	if isFirst && !isSuspended && (f.isCopied(CopySettings) || f.isCopied(CopyCredentials)) {
		err = errors.Join(err, f.storeStandby(ctx, source))
	}
	if err != nil {
		return fmt.Errorf("copy the configuration: %w", err)
	}
	return nil
}

func getHoldIdentity(hold client.LegalHold) client.LegalHold {
	return client.LegalHold{Prefix: hold.Prefix, IsPartial: hold.IsPartial, Name: hold.Name}
}

// copyHolds sets a hold once every partition has the changes from before it, which it would otherwise deny.
func (f *follower) copyHolds(ctx context.Context, sourceHolds []client.LegalHold, completeUntil time.Time) error {
	bucket := f.Destination.Bucket
	stored, err := f.store.ListLegalHolds(ctx, bucket, "")
	if err != nil {
		return err
	}
	isStored, isInSource := map[client.LegalHold]bool{}, map[client.LegalHold]bool{}
	for _, hold := range stored {
		isStored[getHoldIdentity(hold)] = true
	}
	pending := map[client.LegalHold]pendingHold{}
	var added, released []client.LegalHold
	for _, hold := range sourceHolds {
		identity := getHoldIdentity(hold)
		waiting, isWaiting := f.pendingHolds[identity]
		if isInSource[identity] = true; isStored[identity] && !isWaiting || f.Partition.Index != 0 {
			continue
		} else if !isWaiting {
			waiting.seenAt = time.Now()
		} else if waiting.completeUntil.IsZero() {
			waiting.completeUntil = completeUntil
		}
		pending[identity] = waiting
		if !waiting.completeUntil.IsZero() && !f.getSummary().CompleteUntil.Before(waiting.completeUntil) || time.Since(waiting.seenAt) > maxHoldDelay {
			reason := copiedReasonPrefix + strings.TrimPrefix(hold.Reason, copiedReasonPrefix)
			identity.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonLength)], "")
			added = append(added, identity)
		}
	}
	for _, hold := range stored {
		if identity := getHoldIdentity(hold); !isInSource[identity] && strings.HasPrefix(hold.Reason, copiedReasonPrefix) && f.progress.Suspension == "" {
			identity.Reason = "released at the source"
			released = append(released, identity)
		}
	}
	// After an error, a hold stays pending, because it may be listed and not yet in force.
	if f.pendingHolds = pending; len(added) > 0 {
		if err = f.store.SetLegalHolds(ctx, bucket, added...); err != nil {
			return err
		}
	}
	for _, hold := range added {
		delete(pending, getHoldIdentity(hold))
	}
	if len(released) > 0 {
		err = f.store.ReleaseLegalHolds(ctx, bucket, released...)
	}
	if errors.Is(err, client.ErrInvalid) && f.Partition.Count > 1 {
		return nil // Another partition has released one of them.
	}
	return err
}

// copySettings only extends the destination's periods. A retention would date the tiles of the first comparison by their arrival.
func (f *follower) copySettings(ctx context.Context, source clustermap.Bucket) error {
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
	if source.Policy.Retention > own.Policy.Retention && !f.getSummary().CompleteUntil.IsZero() {
		if settings.Retention = &source.Policy.Retention; own.Policy.Retention == 0 {
			settings.MetadataGraceTime = &source.Policy.MetadataGraceTime
		}
	}
	if source.HasWholeDirectories && !own.HasWholeDirectories {
		settings.HasWholeDirectories = &source.HasWholeDirectories
	}
	if settings == (client.BucketSettings{}) {
		return nil
	}
	return f.store.SetBucketSettings(ctx, own.Name, settings)
}

func (f *follower) storeStandby(ctx context.Context, source s3client.Configuration) error {
	standby := &protocol.Standby{Credentials: source.Credentials}
	if bucket := source.Bucket; f.isCopied(CopySettings) {
		standby.Settings = clustermap.StandbySettings{Lifecycle: bucket.Lifecycle, Quota: bucket.Quota, IsLocked: bucket.Policy.IsLocked}
	}
	if reflect.DeepEqual(standby, f.storedStandby) {
		return nil
	}
	f.storedStandby = nil
	err := f.saveRecord(ctx, standby)
	if err == nil {
		f.storedStandby = standby
	}
	return err
}
