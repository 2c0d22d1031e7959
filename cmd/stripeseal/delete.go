package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
)

// prefixFlags selects the tiles of a bucket by key prefix.
type prefixFlags struct {
	connectionFlags
	Bucket string `required:"" help:"Name of the bucket."`
	Prefix string `help:"Selects every key that starts with it. End it with a slash to select one directory."`
	IsAll  bool   `name:"all" help:"Select the whole bucket."`
}

// dialForPrefix is dial, unless an empty shell variable would select the whole bucket.
func (f *prefixFlags) dialForPrefix(ctx context.Context) (*client.Client, error) {
	switch {
	case f.Prefix == "" && !f.IsAll:
		return nil, errors.New("--prefix is empty; pass --all to select the whole bucket")
	case f.Prefix != "" && f.IsAll:
		return nil, errors.New("--prefix and --all cannot be used together")
	}
	return f.dial(ctx)
}

type deleteCommand struct {
	prefixFlags
}

func (c *deleteCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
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
