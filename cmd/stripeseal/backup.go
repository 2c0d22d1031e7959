package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

type backupCommand struct {
	Failover backupFailoverCommand `cmd:"" help:"Make a backup the main copy: stop its followers, enable the copied credentials, and print what it may lack."`
	Reset    backupResetCommand    `cmd:"" help:"Discard the followers' state, a suspension and a failover. A running follower compares everything again."`
}

type backupFlags struct {
	connectionFlags
	Bucket string `required:"" help:"The bucket that import --follow writes."`
}

type backupFailoverCommand struct {
	backupFlags
	AppliesSettings bool `name:"apply-settings" help:"Also put the copied lifecycle rules, quota and lock in force. The rules delete tiles, and the lock is permanent, so run the command without this flag first, which prints them."`
}

func (c *backupFailoverCommand) Run(ctx context.Context) error {
	before, err := c.administer(ctx, control.AdminRequest{Action: control.ListCredentials})
	if err != nil {
		return err
	}
	after, err := c.administer(ctx, control.AdminRequest{Action: control.FailOver, Bucket: c.Bucket, AppliesSettings: c.AppliesSettings})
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
			printStandby(table, backup.Standby)
		}
	}
	return table.Flush()
}

func printStandby(table io.Writer, standby clustermap.StandbySettings) {
	if len(standby.Lifecycle) == 0 && !standby.Quota.IsSet() && !standby.IsLocked {
		return
	}
	fmt.Fprintf(table, "Not in force:\tquota %v, lock %v; check these settings of the source, and then repeat the command with --apply-settings\n", standby.Quota, standby.IsLocked)
	for _, rule := range standby.Lifecycle {
		condition := fmt.Sprint("at the age ", rule.Age)
		if !rule.Date.IsZero() {
			condition = "from " + rule.Date.Format(time.DateOnly)
		}
		fmt.Fprintf(table, "\ta lifecycle rule (enabled: %v) deletes the keys that start with %q %s\n", rule.IsEnabled, rule.Prefix, condition)
	}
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
