package main

import (
	"context"
	"errors"
	"fmt"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
)

type bucketCommand struct {
	Set  bucketSetCommand  `cmd:"" help:"Change the settings of a bucket. Those without a flag stay."`
	Show bucketShowCommand `cmd:"" help:"Show the settings of a bucket."`
}

type bucketFlags struct {
	connectionFlags
	Bucket string `required:"" help:"Name of the bucket."`
}

type bucketSetCommand struct {
	bucketFlags
	QuotaBytes     *bytesize.Size `name:"quota" placeholder:"SIZE" help:"Refuse puts once the bucket has this many bytes, such as 10TiB. 0 removes the limit."`
	QuotaTileCount *int64         `name:"quota-tiles" placeholder:"COUNT" help:"Refuse puts once the bucket has this many tiles. 0 removes the limit."`
}

func (c *bucketSetCommand) Run(ctx context.Context) error {
	settings := client.BucketSettings{QuotaBytes: (*int64)(c.QuotaBytes), QuotaTileCount: c.QuotaTileCount}
	if settings == (client.BucketSettings{}) {
		return errors.New("no setting is given; see stripeseal bucket set --help")
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetBucketSettings(ctx, c.Bucket, settings); err != nil {
		return fmt.Errorf("change the settings of the bucket %q: %w", c.Bucket, err)
	}
	return c.printSettings(ctx, connection)
}

type bucketShowCommand struct{ bucketFlags }

func (c *bucketShowCommand) Run(ctx context.Context) error {
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return c.printSettings(ctx, connection)
}

func (f *bucketFlags) printSettings(ctx context.Context, connection *client.Client) error {
	bucket, err := connection.GetBucket(ctx, f.Bucket)
	if err != nil {
		return fmt.Errorf("read the settings of the bucket %q: %w", f.Bucket, err)
	}
	quota := bucket.Quota.String()
	if bucket.IsQuotaReached {
		quota += " (reached; puts are refused)"
	}
	table := newTable()
	fmt.Fprintf(table, "Bucket\t%s\nQuota\t%s\n", bucket.Name, quota)
	return table.Flush()
}
