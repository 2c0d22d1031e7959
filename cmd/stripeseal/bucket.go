package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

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

	HasWholeDirectories *bool `name:"whole-directories" negatable:"" help:"Never split a shard inside a directory, so that no shard boundary keeps a name after a purge. Each directory then has the rate of one shard."`

	UndeletePeriod    *time.Duration `placeholder:"DURATION" help:"Keep deleted and overwritten tiles for this time, such as 168h, so that restore can bring them back. 0 frees them."`
	Retention         *time.Duration `placeholder:"DURATION" help:"Forbid deleting and overwriting a tile before it has this age, such as 30d or 10y. 0 removes the retention."`
	MetadataGraceTime *time.Duration `name:"metadata-grace" placeholder:"DURATION" help:"Time from the first write of Zarr's metadata in which the retention permits overwrites. A new retention has 1h."`
	IsLocked          bool           `name:"lock" help:"Permanently forbid shortening the retention and the undelete period, and deleting the bucket."`
	IsConfirmed       bool           `name:"yes" help:"Do not ask before a change that cannot be undone."`
}

func (c *bucketSetCommand) Run(ctx context.Context) error {
	settings := client.BucketSettings{QuotaBytes: (*int64)(c.QuotaBytes), QuotaTileCount: c.QuotaTileCount}
	settings.UndeletePeriod, settings.HasWholeDirectories = c.UndeletePeriod, c.HasWholeDirectories
	settings.Retention, settings.MetadataGraceTime, settings.IsLocked = c.Retention, c.MetadataGraceTime, c.IsLocked
	if settings == (client.BucketSettings{}) {
		return errors.New("no setting is given; see stripeseal bucket set --help")
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := c.confirmPolicy(ctx, connection, settings); err != nil {
		return err
	}
	if err := connection.SetBucketSettings(ctx, c.Bucket, settings); err != nil {
		return fmt.Errorf("change the settings of the bucket %q: %w", c.Bucket, err)
	}
	return c.printSettings(ctx, connection)
}

// confirmPolicy asks before a change of the deletion policy that cannot be undone.
func (c *bucketSetCommand) confirmPolicy(ctx context.Context, connection *client.Client, settings client.BucketSettings) error {
	if c.IsConfirmed || !settings.HasPolicy() {
		return nil
	}
	bucket, err := connection.GetBucket(ctx, c.Bucket)
	if err != nil {
		return fmt.Errorf("read the settings of the bucket %q: %w", c.Bucket, err)
	}
	current := bucket.Policy
	retention, undeletePeriod := *cmp.Or(settings.Retention, &current.Retention), *cmp.Or(settings.UndeletePeriod, &current.UndeletePeriod)
	isExtended := retention > current.Retention || undeletePeriod > current.UndeletePeriod
	switch {
	case current.IsLocked && isExtended, !current.IsLocked && settings.IsLocked && max(retention, undeletePeriod) > 0:
		return askConfirmation(ctx, fmt.Sprintf("no credential can undo the lock of the bucket %q (retention: %s; undelete period: %s)",
			c.Bucket, formatPeriod(retention), formatPeriod(undeletePeriod)), c.Bucket)
	case !current.IsLocked && undeletePeriod < current.UndeletePeriod:
		return askConfirmation(ctx, fmt.Sprintf("a shorter undelete period permanently frees deleted tiles of the bucket %q", c.Bucket), c.Bucket)
	}
	return nil
}

// formatPeriod adds the days to a long duration.
func formatPeriod(period time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case period == 0:
		return "none"
	case period < 2*day:
		return period.String()
	}
	return fmt.Sprintf("%v, or %s days", period, humanize.Commaf(math.Round(10*float64(period)/float64(day))/10))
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
	fmt.Fprintf(table, "Undelete period\t%s\n", formatPeriod(bucket.Policy.UndeletePeriod))
	fmt.Fprintf(table, "Retention\t%s\n", formatPeriod(bucket.Policy.Retention))
	if bucket.Policy.Retention != 0 {
		fmt.Fprintf(table, "Metadata grace\t%s\n", formatPeriod(bucket.Policy.MetadataGraceTime))
	}
	fmt.Fprintf(table, "Locked\t%t\n", bucket.Policy.IsLocked)
	if bucket.HasWholeDirectories {
		fmt.Fprintln(table, "Whole directories\ttrue")
	}
	return table.Flush()
}
