package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
)

// deleteSearchPeriod bounds the part of the audit log that is searched for a delete of the selection.
const deleteSearchPeriod = 30 * 24 * time.Hour

var errNoMatch = errors.New("it matches no tile and no recently deleted directory")

// unknownDirectoryError is the prefix of a purge that has matched nothing.
type unknownDirectoryError string

func (e unknownDirectoryError) Error() string {
	return fmt.Sprintf("the cluster has no record of the directory %q; if it is spelled correctly, pass --missing-ok", string(e))
}

// ExitCode implements kong.ExitCoder.
func (unknownDirectoryError) ExitCode() int { return purgeNoMatchExitCode }

// isCatalogDirectory is false for a prefix that may be a single key or a part of a slide, which have no records.
func (c *purgeCommand) isCatalogDirectory() bool { return tile.GetLocalityPrefix(c.Prefix) == c.Prefix }

// checkSelectionKnown returns nil if the cluster confirms that a selected directory has had tiles.
func (c *purgeCommand) checkSelectionKnown(ctx context.Context, connection *client.Client) error {
	_, prefixes := c.getSelection().Expand()
	for _, prefix := range prefixes {
		isKnown, err := connection.IsDirectoryKnown(ctx, c.Bucket, prefix)
		if err != nil {
			return fmt.Errorf("the cluster cannot tell whether it matches anything: %w", err)
		}
		if isKnown {
			return nil
		}
	}
	if !c.isCatalogDirectory() {
		return errNoMatch
	}
	return c.checkAuditLog(ctx, connection)
}

// hasOpenUpload reports whether the selected directory has an upload. It must precede the purge, which aborts them.
func (c *purgeCommand) hasOpenUpload(ctx context.Context, connection *client.Client) bool {
	if c.IsAll || !c.isCatalogDirectory() {
		return false
	}
	page, err := connection.ListUploads(ctx, c.Bucket, client.ListUploadsOptions{Prefix: c.Prefix, Limit: 1})
	return err == nil && len(page.Uploads) > 0
}

// checkAuditLog covers the directories that the nodes have forgotten in a restart. The purge has flushed the log.
// It returns errNoMatch only if the log records deletes and was read without an error.
func (c *purgeCommand) checkAuditLog(ctx context.Context, connection *client.Client) error {
	errFound, result := errors.New("the audit log has the directory"), errNoMatch
	filter := auditlog.Filter{
		Since: time.Now().Add(-deleteSearchPeriod), Bucket: c.Bucket, Slide: c.Prefix,
		Actions: []audit.Action{audit.ActionDelete, audit.ActionExpire, audit.ActionUpload}, Outcomes: []audit.Outcome{audit.OutcomeOK},
	}
	err := auditlog.Query(ctx, connection, filter, func(record *audit.Record) error {
		switch {
		case record.Action == audit.ActionGap || record.IsSummary:
		case record.Action == audit.ActionDelete && record.Protocol != audit.ProtocolRPC:
			result = errors.New("its only record is an S3 delete, which also succeeds for an absent key")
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
