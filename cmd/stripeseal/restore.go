package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/term"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/monitoring/auditlog"
)

// restoreTimeLayout is RFC 3339 with the milliseconds by which changes are dated.
const restoreTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// purgeSearchTimeout bounds the query of the audit log that precedes a restore.
const purgeSearchTimeout = 30 * time.Second

// restoreTime is a time flag whose error shows the expected form.
type restoreTime struct{ time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *restoreTime) UnmarshalText(text []byte) error {
	if t.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a date, a time and a zone in RFC 3339, such as 2031-05-04T09:30:00Z or 2031-05-04T11:30:00+02:00", text)
	}
	return nil
}

type restoreCommand struct {
	prefixFlags
	AsOf        restoreTime `name:"as-of" xor:"mode" required:"" placeholder:"TIME" help:"The time whose state is restored, in RFC 3339, such as 2031-05-04T09:30:00Z. Keys that had no tile then are deleted."`
	IsList      bool        `name:"list" xor:"mode" required:"" help:"List the deletes and overwrites that can be undone, by slide."`
	IsDryRun    bool        `name:"dry-run" help:"Print the keys that would change, and change nothing."`
	IsConfirmed bool        `name:"yes" help:"Do not ask before a restore of the whole bucket, or one that deletes tiles."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	c.IsAll = c.IsAll || c.IsList && c.Prefix == ""
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	bucket, err := connection.GetBucket(ctx, c.Bucket)
	switch {
	case err != nil:
		return fmt.Errorf("read the settings of the bucket %q: %w", c.Bucket, err)
	case bucket.Policy.UndeletePeriod == 0:
		return fmt.Errorf("the bucket %q has no undelete period; `bucket set --undelete-period` protects later changes", c.Bucket)
	case c.IsList:
		return c.printRetained(ctx, connection, bucket.Policy)
	case c.IsDryRun:
		if err := c.printPlan(ctx, connection); err != nil {
			return err
		}
		return c.checkLevel3Purges(ctx, connection)
	}
	if err := c.checkLevel3Purges(ctx, connection); err != nil {
		return err
	}
	if !c.IsConfirmed {
		if err := c.confirmRestore(ctx, connection); err != nil {
			return err
		}
	}
	counts, err := connection.Restore(ctx, c.Bucket, c.getSelection(), c.AsOf.Time)
	if err != nil {
		return fmt.Errorf("restore the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	}
	fmt.Printf("restored %d tiles and deleted %d with the prefix %q in the bucket %q, as of %s\n",
		counts.RestoredCount, counts.DeletedCount, c.Prefix, c.Bucket, formatRestoreTime(c.AsOf.Time))
	if counts == (client.RestoreCounts{}) {
		fmt.Println("note: no selected key differs from its state at that time; `restore --list` shows what was deleted, and when")
	}
	for _, rule := range bucket.Lifecycle {
		if counts.RestoredCount > 0 && rule.IsEnabled && (strings.HasPrefix(rule.Prefix, c.Prefix) || strings.HasPrefix(c.Prefix, rule.Prefix)) {
			fmt.Printf("note: restored tiles keep their modification times, so the lifecycle rule for the prefix %q may expire them again\n", rule.Prefix)
		}
	}
	if counts.CountFailures() > 0 {
		c.printFailedKeys(ctx, connection)
	}
	return checkRestoreCounts(counts)
}

func formatRestoreTime(value time.Time) string { return value.UTC().Format(restoreTimeLayout) }

// checkRestoreCounts returns an error if some keys do not get their past state.
func checkRestoreCounts(counts client.RestoreCounts) error {
	var causes []string
	for _, failure := range []struct {
		count  int
		format string
	}{
		{counts.DeniedCount, "a legal hold or the retention protects the present tiles of %d keys"},
		{counts.LostCount, "the past tiles of %d keys are lost, or on disks that are out of service"},
		{counts.UnknownCount, "the past state of %d keys is unknown: it is unreadable now, or was purged, salvaged or dated by wrong clocks"},
	} {
		if failure.count > 0 {
			causes = append(causes, fmt.Sprintf(failure.format, failure.count))
		}
	}
	if len(causes) > 0 {
		causes = append(causes, "those keys stay as they are, and --dry-run lists them")
	}
	if counts.MayLackPurgedTiles {
		causes = append(causes, "a purge may have erased selected tiles that existed at --as-of, and their keys cannot be restored or listed")
	}
	if len(causes) == 0 {
		return nil
	}
	return errors.New(strings.Join(causes, "; "))
}

// checkLevel3Purges refuses no restore because the audit log is unreadable.
func (c *restoreCommand) checkLevel3Purges(ctx context.Context, connection *client.Client) error {
	searchContext, cancel := context.WithTimeout(ctx, purgeSearchTimeout)
	defer cancel()
	losses, err := auditlog.ListLevel3Losses(searchContext, connection, c.AsOf.Time)
	if err != nil && !errors.Is(err, client.ErrDenied) {
		fmt.Fprintf(os.Stderr, "note: the audit log cannot be searched for purges from before feature level 4: %v\n", err)
	}
	if err := auditlog.CheckLevel3Restore(ctx, connection, losses, c.Bucket, c.getSelection(), c.AsOf.Time); err != nil {
		return fmt.Errorf("the restore of the prefix %q in the bucket %q is refused: %w", c.Prefix, c.Bucket, err)
	}
	return nil
}

// confirmRestore asks before a restore of the whole bucket, and on a terminal before one that deletes live tiles.
func (c *restoreCommand) confirmRestore(ctx context.Context, connection *client.Client) error {
	asOf := formatRestoreTime(c.AsOf.Time)
	if c.IsAll {
		return askConfirmation(ctx, fmt.Sprintf("--all undoes every change of the bucket %q after %s", c.Bucket, asOf), c.Bucket)
	} else if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	counts, err := connection.PlanRestore(ctx, c.Bucket, c.getSelection(), c.AsOf.Time, func(client.RestoreChange) {})
	if err != nil {
		return fmt.Errorf("plan the restore of the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err)
	} else if counts.DeletedCount == 0 {
		return nil
	}
	return askConfirmation(ctx, fmt.Sprintf("The restore deletes %d tiles that were written after %s, and restores %d", counts.DeletedCount, asOf, counts.RestoredCount), c.Bucket)
}

// printFailedKeys names the first keys that a restore has left as they are.
func (c *restoreCommand) printFailedKeys(ctx context.Context, connection *client.Client) {
	const maxPrintedCount = 20
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	count := 0
	// The command fails in any case, and its error tells how to list all keys.
	_, _ = connection.PlanRestore(ctx, c.Bucket, c.getSelection(), c.AsOf.Time, func(change client.RestoreChange) {
		if count == maxPrintedCount {
			cancel()
		} else if change.Action.IsFailure() {
			fmt.Printf("%s %q\n", change.Action, change.Key)
			count++
		}
	})
}

func (c *restoreCommand) printPlan(ctx context.Context, connection *client.Client) error {
	output := bufio.NewWriter(os.Stdout)
	counts, err := connection.PlanRestore(ctx, c.Bucket, c.getSelection(), c.AsOf.Time, func(change client.RestoreChange) {
		fmt.Fprintf(output, "%s %q\n", change.Action, change.Key)
	})
	if err != nil {
		return errors.Join(fmt.Errorf("plan the restore of the prefix %q in the bucket %q: %w", c.Prefix, c.Bucket, err), output.Flush())
	}
	fmt.Fprintf(output, "dry run: would restore %d tiles and delete %d in the bucket %q\n", counts.RestoredCount, counts.DeletedCount, c.Bucket)
	return errors.Join(output.Flush(), checkRestoreCounts(counts))
}

func (c *restoreCommand) printRetained(ctx context.Context, connection *client.Client, policy client.DeletionPolicy) error {
	slides, err := connection.ListRetained(ctx, c.Bucket, c.getSelection())
	if err != nil {
		return fmt.Errorf("list the retained tiles of the bucket %q: %w", c.Bucket, err)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DIRECTORY\tCHANGE\tTILES\tSIZE\tINTACT AS OF\tLAST CHANGE")
	for _, slide := range slides {
		tileCount, size := slide.TileCount, slide.Bytes
		for _, change := range slide.Changes {
			tileCount, size = tileCount-change.TileCount, size-change.Bytes
		}
		// No single time returns all of these tiles. A leader of version 3 reports only such a line.
		if tileCount > 0 {
			fmt.Fprintf(table, "%q\tseveral\t%d\t%v\t-\tfrom %s to %s\n", slide.Directory, tileCount, bytesize.Size(size),
				formatRestoreTime(time.UnixMilli(slide.FirstChangeAt)), formatRestoreTime(time.UnixMilli(slide.LastChangeAt)))
		}
		for _, change := range slide.Changes {
			fmt.Fprintf(table, "%q\t%s\t%d\t%v\t%s\t%s\n", slide.Directory, change.GetKind(), change.TileCount, bytesize.Size(change.Bytes),
				formatRestoreTime(time.UnixMilli(change.FirstChangeAt-1)), formatRestoreTime(time.UnixMilli(change.LastChangeAt)))
		}
	}
	fmt.Fprintln(table, "Each line is one change. Take the time from the mistake's line: a restore also undoes everything that was written after it.")
	start := policy.GetRestorableStart(time.Now())
	fmt.Fprintf(table, "The bucket can be restored as of any time from %s on.\n", formatRestoreTime(start))
	if slices.ContainsFunc(slides, func(slide client.RetainedSlide) bool { return slide.FirstChangeAt < start.UnixMilli() }) {
		fmt.Fprintln(table, "An earlier change can be undone only under a legal hold, with a --prefix that is within that hold.")
	}
	return table.Flush()
}
