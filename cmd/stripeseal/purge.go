package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"stripeseal/client"
)

const purgePendingExitCode = 3

type purgeCommand struct {
	prefixFlags
	IsJSON bool `name:"json" help:"Print only the receipt, as JSON."`
}

// pendingNodesError lists the IDs of the nodes that may still hold purged tiles.
type pendingNodesError []int

func (e pendingNodesError) Error() string {
	return fmt.Sprintf("purge is pending on the nodes with IDs %v, which are offline or still erasing; run it again later", []int(e))
}

// ExitCode implements kong.ExitCoder.
func (pendingNodesError) ExitCode() int { return purgePendingExitCode }

func (c *purgeCommand) Help() string {
	return fmt.Sprintf("Live tiles are kept, so delete them first. Open uploads to the selected keys are aborted. The exit code is 0 when the erasure is complete or, with a warning, when the prefix matches nothing, and %d while nodes are pending.", purgePendingExitCode)
}

func (c *purgeCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	purge := connection.PurgeName
	if c.IsPartial {
		purge = connection.Purge
	}
	result, err := purge(ctx, c.Bucket, c.Prefix)
	switch {
	case errors.Is(err, client.ErrNoSuchBucket):
		return fmt.Errorf("purge the prefix %q: %w; to purge a deleted bucket, create it again first", c.Prefix, err)
	case err != nil && len(result.PendingNodes) == 0:
		return fmt.Errorf("purge the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	case err != nil:
		fmt.Fprintln(os.Stderr, "note: the purge has stopped early, while nodes are down:", replaceControls(err.Error()))
	}
	if c.printNotes(ctx, connection, result) && !c.IsJSON {
		fmt.Printf("purge is complete: every node has erased the deleted tiles with the prefix %q in the bucket %q\n", c.Prefix, c.Bucket)
	}
	if err := c.printReceipt(result.Receipt); err != nil {
		return err
	}
	if len(result.PendingNodes) > 0 {
		return pendingNodesError(result.PendingNodes)
	}
	return nil
}

func (c *purgeCommand) printNotes(ctx context.Context, connection *client.Client, result client.PurgeResult) (isComplete bool) {
	output, hasLiveTile := os.Stdout, false
	if c.IsJSON {
		output = os.Stderr
	}
	// A credential without the verbs read and list gets no note.
	_ = c.visitTiles(ctx, connection, func(info client.Info) bool {
		fmt.Fprintf(output, "note: live tiles with this prefix are kept, such as %q; `stripeseal delete` deletes them\n", info.Key)
		hasLiveTile = true
		return false
	})
	if len(result.PendingNodes) > 0 {
		return false
	}
	if !hasLiveTile && !c.IsAll {
		if err := c.checkSelectionKnown(ctx, connection); err != nil {
			fmt.Fprintf(output, "warning: check the spelling of %q: %v. No node holds a deleted tile with this prefix in the bucket %q now.\n", c.Prefix, err, c.Bucket)
			return false
		}
	}
	return true
}

func (c *purgeCommand) printReceipt(receipt client.PurgeReceipt) error {
	if !receipt.IsLogged {
		fmt.Fprintln(os.Stderr, "note: the audit log has not confirmed this receipt, so keep the output")
	}
	if c.IsJSON {
		return printJSON(os.Stdout, "", receipt)
	}
	table := newTable()
	fmt.Fprintf(table, "Receipt\t%s\n", receipt.ID)
	fmt.Fprintf(table, "Credential\t%s, owner %s, from %s\n", formatText(receipt.AccessKey), formatText(receipt.Owner), formatText(receipt.Source))
	fmt.Fprintf(table, "Time\t%s to %s\n", receipt.StartedAt.Format(time.RFC3339), receipt.FinishedAt.Format(time.RFC3339))
	fmt.Fprintf(table, "Target\tprefix %q in the bucket %q\n", receipt.Prefix, receipt.Bucket)
	fmt.Fprintf(table, "Erased\t%d segments and %d staged payloads, and the journals and indexes of %d shards\n", receipt.SegmentCount, receipt.PayloadCount, receipt.ShardCount)
	fmt.Fprintf(table, "Confirmed nodes\t%v\nPending nodes\t%v\n", receipt.ConfirmedNodes, receipt.PendingNodes)
	return table.Flush()
}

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
	return errors.New("it matches no tile and no recently deleted directory")
}
