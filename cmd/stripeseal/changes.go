package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/durable"
)

// changeSyncTimeout is how long the command waits for all shards, without --follow.
const changeSyncTimeout = 30 * time.Second

// maxUnconfirmedTime keeps the saved cursor of an idle feed from expiring.
const maxUnconfirmedTime = time.Hour

type changesCommand struct {
	connectionFlags
	Bucket      string         `required:"" help:"Name of the bucket."`
	Prefix      string         `help:"Only the changes of the keys that start with this."`
	Events      []client.Event `name:"event" enum:"changed,completed,deleted" placeholder:"EVENT" help:"Only these events: ${enum}. The deleted ones include those that a purge has erased."`
	IsFollowing bool           `name:"follow" help:"Keep running, and print each change as it arrives."`
	IsFromNow   bool           `name:"from-now" help:"Skip the present slides, unless --cursor-file has a cursor."`
	CursorFile  string         `type:"path" placeholder:"FILE" help:"Continue from the cursor in FILE, if that exists, and save the cursor there once the output is written, or the reader of its pipe has read on."`
	IsJSON      bool           `name:"json" help:"Print one JSON object on each line."`

	output *os.File
	// unconfirmed describes the lines that the reader of a pipe has read, but may not have processed.
	unconfirmed unconfirmedLines
}

// unconfirmedLines are processed once their reader reads again. The zero value means none.
type unconfirmedLines struct {
	// cursor follows them. lastLine is the last of them, which was printed at printedAt.
	cursor    string
	lastLine  []byte
	printedAt time.Time
	// slide is that of lastLine. isOutdated means that --event has left out a later change of it.
	slide      string
	isOutdated bool
}

func (c *changesCommand) Run(ctx context.Context) error {
	c.output = os.Stdout
	cursor, err := c.loadCursor()
	if err != nil {
		return err
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	options := client.ChangeOptions{Cursor: cursor, Prefix: c.Prefix}
	if c.IsFollowing {
		err = c.followChanges(ctx, connection, options)
	} else {
		err = c.printUntilEnd(ctx, connection, options)
	}
	if errors.Is(err, client.ErrCursorExpired) && c.CursorFile != "" {
		return fmt.Errorf("%w; delete %s to start again with the present slides", err, c.CursorFile)
	}
	return err
}

func (c *changesCommand) loadCursor() (string, error) {
	if c.CursorFile != "" {
		content, err := os.ReadFile(c.CursorFile)
		if cursor := strings.TrimSpace(string(content)); cursor != "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return cursor, err
		}
	}
	if c.IsFromNow {
		return client.CursorNow, nil
	}
	return "", nil
}

// followChanges succeeds if a signal ends it.
func (c *changesCommand) followChanges(ctx context.Context, connection *client.Client, options client.ChangeOptions) error {
	for page, err := range connection.FollowChanges(ctx, c.Bucket, options) {
		if err == nil {
			err = c.printPage(ctx, page)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// printUntilEnd prints the present slides, or else every change after the cursor that was acknowledged before the call.
func (c *changesCommand) printUntilEnd(ctx context.Context, connection *client.Client, options client.ChangeOptions) error {
	// A synced page can have changes, and a failed job needs a cursor from before them.
	if options.Cursor == client.CursorNow {
		page, err := connection.ReadChanges(ctx, c.Bucket, options)
		if err == nil {
			err = c.saveCursor(page.Cursor)
		}
		if options.Cursor = page.Cursor; err != nil {
			return err
		}
	}
	options.IsPresentOnly = options.Cursor == ""
	options.IsSynced = !options.IsPresentOnly
	for lastPageAt := time.Now(); ; {
		page, err := connection.ReadChanges(ctx, c.Bucket, options)
		if err != nil {
			return err
		}
		if err := c.printPage(ctx, page); err != nil {
			return err
		}
		switch options.Cursor = page.Cursor; {
		case page.HasMore:
			lastPageAt = time.Now()
		case options.IsPresentOnly || !page.CompleteUntil.IsZero():
			return c.confirmLines(ctx)
		case time.Since(lastPageAt) > changeSyncTimeout:
			return fmt.Errorf("a shard has been unavailable for %v, so its latest changes may be missing", changeSyncTimeout)
		default:
			options.Wait = time.Second
		}
	}
}

// printPage saves the cursor last, so that a crash repeats changes and loses none.
func (c *changesCommand) printPage(ctx context.Context, page client.ChangePage) error {
	if err := c.saveCursor(page.StartCursor); err != nil {
		return err
	}
	output, lastLineStart, last := &bytes.Buffer{}, 0, c.unconfirmed
	for _, change := range page.Changes {
		isSelected, event := len(c.Events) == 0 || slices.Contains(c.Events, change.Event), string(change.Event)
		if change.IsPurge {
			isSelected, event = isSelected || slices.Contains(c.Events, client.EventDeleted), "purged"
		}
		if !isSelected {
			last.isOutdated = last.isOutdated || change.Slide == last.slide || change.IsPurge && strings.HasPrefix(last.slide, change.Slide)
			continue
		}
		last.slide, last.isOutdated = change.Slide, false
		if lastLineStart = output.Len(); !c.IsJSON {
			fmt.Fprintf(output, "%s  %-9s  %s\n", change.Time.Format(auditTimeLayout), event, formatText(change.Slide))
		} else if err := printJSON(output, "", change); err != nil {
			return err
		}
	}
	if _, err := c.output.Write(output.Bytes()); err != nil || c.CursorFile == "" {
		return err
	}
	switch {
	case output.Len() > 0 && isObservablePipe(c.output):
		if err := waitUntilPipeIsRead(ctx, c.output); err != nil {
			return err
		}
		confirmed := c.unconfirmed.cursor
		c.unconfirmed = unconfirmedLines{page.Cursor, output.Bytes()[lastLineStart:], time.Now(), last.slide, last.isOutdated}
		return c.saveCursor(confirmed)
	case c.unconfirmed.cursor == "":
		return c.saveCursor(page.Cursor)
	}
	// The repeat of an outdated line would report a state that has ended, so the cursor then waits for another line.
	if c.unconfirmed.cursor, c.unconfirmed.isOutdated = page.Cursor, last.isOutdated; !last.isOutdated && time.Since(c.unconfirmed.printedAt) > maxUnconfirmedTime {
		return c.confirmLines(ctx)
	}
	return nil
}

// confirmLines prints the last line again, since only a further read shows that the reader has processed it.
func (c *changesCommand) confirmLines(ctx context.Context) error {
	lines := c.unconfirmed
	if c.unconfirmed = (unconfirmedLines{}); lines.cursor == "" {
		return nil
	}
	if _, err := c.output.Write(lines.lastLine); err != nil {
		return err
	}
	if err := waitUntilPipeIsRead(ctx, c.output); err != nil {
		return err
	}
	return c.saveCursor(lines.cursor)
}

func (c *changesCommand) saveCursor(cursor string) error {
	if c.CursorFile == "" || cursor == "" {
		return nil
	}
	return durable.WriteFile(c.CursorFile, []byte(cursor+"\n"), 0o600)
}
