package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
)

// deleteSearchPeriod bounds the part of the audit log that is searched for a delete of the selection.
const deleteSearchPeriod = 30 * 24 * time.Hour

var (
	errNoMatch        = errors.New("it matches no tile and no recently deleted directory")
	errNothingDeleted = errors.New("it matches only live tiles")
)

// unknownSelectionError is the prefix of a purge that has no evidence of a match.
type unknownSelectionError string

func (e unknownSelectionError) Error() string {
	return fmt.Sprintf("the cluster has no record of %q as deleted; if it is spelled correctly and deleted, pass --missing-ok", string(e))
}

// ExitCode implements kong.ExitCoder.
func (unknownSelectionError) ExitCode() int { return purgeNoMatchExitCode }

// getSlideName returns the prefix without the extension of a Deep Zoom descriptor, which has no record of its own.
func (c *purgeCommand) getSlideName() string {
	return strings.TrimSuffix(c.Prefix, tile.DeepZoomExtension)
}

// checkSelectionKnown returns nil if the cluster confirms that a selected directory has had tiles.
func (c *purgeCommand) checkSelectionKnown(ctx context.Context, connection *client.Client) error {
	selection := c.getSelection()
	if !c.IsPartial {
		selection.Prefix = c.getSlideName()
	}
	_, prefixes := selection.Expand()
	for _, prefix := range prefixes {
		isKnown, err := connection.IsDirectoryKnown(ctx, c.Bucket, prefix)
		if err != nil {
			return fmt.Errorf("the cluster cannot tell whether it matches anything: %w", err)
		}
		if isKnown {
			return nil
		}
	}
	result := errNoMatch
	_, directories := tile.Scope(selection.Prefix).Expand()
	for _, directory := range directories {
		// The log names only whole slides.
		if tile.GetLocalityPrefix(directory) != directory {
			continue
		}
		if err := c.checkAuditLog(ctx, connection, directory); err == nil {
			return nil
		} else if !errors.Is(err, errNoMatch) {
			result = err
		}
	}
	return result
}

// hasOpenUpload reports whether a selected key has an upload. It must precede the purge, which aborts them.
func (c *purgeCommand) hasOpenUpload(ctx context.Context, connection *client.Client) bool {
	selection := c.getSelection()
	return !c.IsAll && slices.ContainsFunc(slices.Concat(selection.Expand()), func(prefix string) bool {
		page, err := connection.ListUploads(ctx, c.Bucket, client.ListUploadsOptions{Prefix: prefix, Limit: 1})
		return err == nil && len(page.Uploads) > 0 && selection.Contains(page.Uploads[0].Key)
	})
}

// hasRetainedTiles reports whether a selected tile can be restored. It must precede the purge, which erases them.
func (c *purgeCommand) hasRetainedTiles(ctx context.Context, connection *client.Client) bool {
	if bucket, err := connection.GetBucket(ctx, c.Bucket); c.IsAll || err != nil || bucket.Policy.UndeletePeriod == 0 {
		return false
	}
	slides, err := connection.ListRetained(ctx, c.Bucket, c.getSelection())
	return err == nil && len(slides) > 0
}

// checkAuditLog covers the directories that the nodes have forgotten in a restart. The purge has flushed the log.
// It returns errNoMatch only if the log records deletes and was read without an error.
func (c *purgeCommand) checkAuditLog(ctx context.Context, connection *client.Client, directory string) error {
	errFound, result := errors.New("the audit log has the directory"), errNoMatch
	filter := auditlog.Filter{
		Since: time.Now().Add(-deleteSearchPeriod), Bucket: c.Bucket, Slide: directory,
		Actions:  []audit.Action{audit.ActionDelete, audit.ActionExpire, audit.ActionUpload, audit.ActionWrite},
		Outcomes: []audit.Outcome{audit.OutcomeOK},
	}
	err := auditlog.Query(ctx, connection, filter, func(record *audit.Record) error {
		switch {
		case record.Action == audit.ActionGap || record.IsSummary:
		case record.Action == audit.ActionDelete && record.Protocol != audit.ProtocolRPC:
			result = errors.New("its only record is an S3 delete, which also succeeds for an absent key")
		case record.Action == audit.ActionDelete && directory == audit.GetSlide(c.getSlideName()+tile.DeepZoomExtension):
			result = fmt.Errorf("its only record may be a delete of %q, which also succeeds for an absent key",
				c.getSlideName()+tile.DeepZoomExtension)
		default:
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("it matches no tile, and the audit log cannot be searched for its deletion: %w", err)
	}
	if current, err := c.getStatus(ctx); err != nil || current.Settings.Audit == clustermap.AuditAdmin {
		return errors.New("it matches no tile, and the audit log may omit deletes")
	}
	return result
}

// hasAuditedDelete reports whether the audit log has a recent delete or expiry that the selection may include.
func (c *purgeCommand) hasAuditedDelete(ctx context.Context, connection *client.Client) bool {
	errFound := errors.New("the audit log has a delete")
	filter := auditlog.Filter{
		Since: time.Now().Add(-deleteSearchPeriod), Bucket: c.Bucket, Slide: c.Prefix,
		Actions: []audit.Action{audit.ActionDelete, audit.ActionExpire}, Outcomes: []audit.Outcome{audit.OutcomeOK},
	}
	return errors.Is(auditlog.Query(ctx, connection, filter, func(record *audit.Record) error {
		if record.Action == audit.ActionGap {
			return nil
		}
		return errFound
	}), errFound)
}
