package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"stripeseal/internal/cluster/control"
)

type backupCommand struct {
	Failover backupFailoverCommand `cmd:"" help:"Make a backup the main copy: stop its followers, enable the copied credentials and settings, and print what it may lack."`
	Reset    backupResetCommand    `cmd:"" help:"Discard the followers' state, a suspension and a failover. A running follower compares everything again."`
}

type backupFlags struct {
	connectionFlags
	Bucket string `required:"" help:"The bucket that import --follow writes."`
}

type backupFailoverCommand struct{ backupFlags }

func (c *backupFailoverCommand) Run(ctx context.Context) error {
	before, err := c.administer(ctx, control.AdminRequest{Action: control.ListCredentials})
	if err != nil {
		return err
	}
	after, err := c.administer(ctx, control.AdminRequest{Action: control.FailOver, Bucket: c.Bucket})
	if err != nil {
		return err
	}
	fmt.Printf("The bucket %q has failed over to this cluster, and accepts no follower.\n", c.Bucket)
	for _, accessKey := range slices.Sorted(maps.Keys(after.Credentials)) {
		if _, existed := before.Credentials[accessKey]; !existed {
			fmt.Printf("Enabled the credential %s of %q.\n", accessKey, after.Credentials[accessKey].Owner)
		}
	}
	current, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	table := newTable()
	for _, backup := range current.Backups {
		if backup.Bucket == c.Bucket {
			backup.PrintDetails(table, math.MaxInt)
		}
	}
	return table.Flush()
}

type backupResetCommand struct {
	backupFlags
	IsConfirmed bool `name:"yes" help:"Confirm the reset."`
}

func (c *backupResetCommand) Run(ctx context.Context) error {
	if !c.IsConfirmed {
		return fmt.Errorf("after a reset, a follower replaces every tile of %q that differs from its source, and with --delete deletes those that the source lacks; "+
			"check that with `import --delete --dry-run`, and confirm with --yes", c.Bucket)
	}
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.ResetBackup, Bucket: c.Bucket}); err != nil {
		return err
	}
	fmt.Printf("The bucket %q has no stored follower.\n", c.Bucket)
	return nil
}
