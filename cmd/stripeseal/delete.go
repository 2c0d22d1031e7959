package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// prefixFlags selects the tiles of a bucket by key prefix.
type prefixFlags struct {
	Bucket string `required:"" help:"Name of the bucket."`
	Prefix string `help:"Selects every key that starts with it. End it with a slash to select one directory."`
	IsAll  bool   `name:"all" help:"Select the whole bucket."`
}

// checkPrefix keeps an empty shell variable from selecting the whole bucket.
func (f *prefixFlags) checkPrefix() error {
	switch {
	case f.Prefix == "" && !f.IsAll:
		return errors.New("--prefix is empty; pass --all to select the whole bucket")
	case f.Prefix != "" && f.IsAll:
		return errors.New("--prefix and --all cannot be used together")
	}
	return nil
}

type deleteCommand struct {
	connectionFlags
	prefixFlags
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if err := c.checkPrefix(); err != nil {
		return err
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	deletedCount, err := connection.DeletePrefix(ctx, c.Bucket, c.Prefix, time.Time{})
	if err != nil {
		return fmt.Errorf("delete the prefix %q in the bucket %q, after at least %d tiles: %w", c.Prefix, c.Bucket, deletedCount, err)
	}
	fmt.Printf("deleted %d tiles with the prefix %q from the bucket %q\n", deletedCount, c.Prefix, c.Bucket)
	return nil
}
