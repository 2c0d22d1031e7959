package main

import (
	"context"
	"fmt"

	"stripeseal/client"
)

const purgePendingExitCode = 3

type purgeCommand struct {
	prefixFlags
}

// pendingNodesError lists the IDs of the nodes that may still hold purged tiles.
type pendingNodesError []int

func (e pendingNodesError) Error() string {
	return fmt.Sprintf("purge is pending on the nodes with IDs %v, which are offline or still erasing; run it again later", []int(e))
}

// ExitCode implements kong.ExitCoder.
func (pendingNodesError) ExitCode() int { return purgePendingExitCode }

func (c *purgeCommand) Help() string {
	return fmt.Sprintf("Live tiles are kept, so delete them first. The exit code is 0 when the erasure is complete, and %d while nodes are pending.", purgePendingExitCode)
}

func (c *purgeCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	result, err := connection.Purge(ctx, c.Bucket, c.Prefix)
	if err != nil {
		return fmt.Errorf("purge the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	}
	if page, err := connection.List(ctx, c.Bucket, client.ListOptions{Prefix: c.Prefix, Limit: 1}); err == nil && len(page.Tiles) > 0 {
		fmt.Printf("note: live tiles with this prefix are kept, such as %q; `stripeseal delete` deletes them\n", page.Tiles[0].Key)
	}
	if len(result.PendingNodes) > 0 {
		return pendingNodesError(result.PendingNodes)
	}
	fmt.Printf("purge is complete: every node has erased the deleted tiles with the prefix %q in the bucket %q\n", c.Prefix, c.Bucket)
	return nil
}
