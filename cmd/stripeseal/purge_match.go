package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
	"stripeseal/internal/audit"
	"stripeseal/internal/auditlog"
	"stripeseal/internal/tile"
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
	_, prefixes := c.expandSelection()
	for _, prefix := range prefixes {
		isKnown, err := connection.IsDirectoryKnown(ctx, c.Bucket, prefix)
		if err != nil {
			return fmt.Errorf("the cluster cannot tell whether it matches anything: %w", err)
		}
		if isKnown {
			return nil
		}
	}
	if c.isCatalogDirectory() && c.hasAuditedDelete(ctx, connection) {
		return nil
	}
	return errNoMatch
}

// hasAuditedDelete covers the directories that the nodes have forgotten in a restart. The purge has flushed the log.
func (c *purgeCommand) hasAuditedDelete(ctx context.Context, connection *client.Client) bool {
	errFound := errors.New("the audit log has a delete")
	filter := auditlog.Filter{
		Since: time.Now().Add(-deleteSearchPeriod), Bucket: c.Bucket, Slide: c.Prefix,
		Actions: []audit.Action{audit.ActionDelete, audit.ActionExpire}, Outcomes: []audit.Outcome{audit.OutcomeOK},
	}
	// Any other error, such as a denial, leaves the directory unconfirmed.
	return errors.Is(auditlog.Query(ctx, connection, filter, func(record *audit.Record) error {
		if record.Action == audit.ActionGap || record.IsSummary {
			return nil
		}
		return errFound
	}), errFound)
}
