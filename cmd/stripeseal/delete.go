package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
)

type deleteCommand struct {
	prefixFlags
	IsDryRun    bool `name:"dry-run" help:"Print the keys that would be deleted, and delete nothing. It fails if a legal hold, the retention or the credential forbids the delete."`
	IsConfirmed bool `name:"yes" help:"Do not ask before --all deletes the bucket's tiles."`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	// A whole name takes several requests, and a hold may forbid only a later one.
	if keys, _ := c.getSelection().Expand(); c.IsDryRun || len(keys) > 0 {
		if err := c.checkHolds(ctx, connection); err != nil {
			return err
		}
	}
	newestKey, err := c.checkRetention(ctx, connection)
	if err != nil {
		return fmt.Errorf("delete the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	}
	if c.IsDryRun {
		return c.printSelection(ctx, connection)
	}
	if c.IsAll && !c.IsConfirmed {
		if err := askConfirmation(ctx, fmt.Sprintf("--all deletes every tile of the bucket %q", c.Bucket), c.Bucket); err != nil {
			return err
		}
	}
	deletedCount, err := c.deleteSelection(ctx, connection, newestKey)
	if err != nil {
		return fmt.Errorf("delete the prefix %q in the bucket %q, after at least %d tiles: %w", c.Prefix, c.Bucket, deletedCount, err)
	}
	fmt.Printf("deleted %d tiles with the prefix %q from the bucket %q\n", deletedCount, c.Prefix, c.Bucket)
	if deletedCount == 0 {
		return c.checkPartialMatch(ctx, connection)
	}
	return nil
}

func (c *deleteCommand) checkHolds(ctx context.Context, connection *client.Client) error {
	err := connection.CheckDeletable(ctx, client.LegalHold{Bucket: c.Bucket, Prefix: c.Prefix, IsPartial: c.IsPartial})
	if err != nil {
		return fmt.Errorf("delete the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	}
	return nil
}

// checkRetention keeps a slide from losing only its older tiles. The shards decide in any case, so a failed
// listing, as without the verb list, is no error. newestKey is empty without a retention.
func (c *deleteCommand) checkRetention(ctx context.Context, connection *client.Client) (newestKey string, denial error) {
	bucket, _ := connection.GetBucket(ctx, c.Bucket)
	var newestAt time.Time
	if retention := bucket.Policy.Retention; retention != 0 {
		_ = c.visitTiles(ctx, connection, func(info client.Info) bool {
			if end := info.ModifiedAt.Add(retention); end.After(time.Now()) {
				denial = fmt.Errorf("%w: %q is protected until %s; nothing was deleted", client.ErrRetention, info.Key, end.UTC().Format(time.RFC3339))
			} else if info.ModifiedAt.After(newestAt) {
				newestKey, newestAt = info.Key, info.ModifiedAt
			}
			return denial == nil
		})
	}
	return newestKey, denial
}

func (c *deleteCommand) printSelection(ctx context.Context, connection *client.Client) error {
	output := bufio.NewWriter(os.Stdout)
	var tileCount, totalSize int
	err := c.visitTiles(ctx, connection, func(info client.Info) bool {
		fmt.Fprintf(output, "%q\n", info.Key)
		tileCount++
		totalSize += info.Size
		return true
	})
	if err == nil {
		fmt.Fprintf(output, "dry run: would delete %d tiles (%v) from the bucket %q\n", tileCount, bytesize.Size(totalSize), c.Bucket)
	}
	return errors.Join(err, output.Flush())
}

// deleteSelection deletes newestKey first, unless it is empty. The cluster ends a retention later than this machine's clock
// does, and protects no older tile once it lets that one go.
func (c *deleteCommand) deleteSelection(ctx context.Context, connection *client.Client, newestKey string) (deletedCount int, err error) {
	if newestKey != "" {
		if err := c.checkHolds(ctx, connection); err != nil {
			return 0, err
		} else if err := connection.Delete(ctx, c.Bucket, newestKey); err != nil {
			return 0, err
		}
		deletedCount++
	}
	keys, prefixes := c.getSelection().Expand()
	for _, key := range keys {
		// Head only counts the tile. The delete does not depend on it, because it needs the verb read.
		_, headError := connection.Head(ctx, c.Bucket, key)
		if err := connection.Delete(ctx, c.Bucket, key); err != nil {
			return deletedCount, err
		}
		if headError == nil {
			deletedCount++
		}
	}
	for _, prefix := range prefixes {
		count, err := connection.DeletePrefix(ctx, c.Bucket, prefix, time.Time{})
		deletedCount += count
		if err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// checkPartialMatch fails if --prefix is only a part of names, so that a script that means those notices.
func (c *deleteCommand) checkPartialMatch(ctx context.Context, connection *client.Client) error {
	if keys, _ := c.getSelection().Expand(); len(keys) == 0 {
		return nil
	}
	page, err := connection.List(ctx, c.Bucket, client.ListOptions{Prefix: c.Prefix, Limit: 1})
	if err == nil && len(page.Tiles) > 0 {
		return fmt.Errorf("no tile or directory is named %q; --partial selects longer names too, such as %q", c.Prefix, page.Tiles[0].Key)
	}
	return nil
}
