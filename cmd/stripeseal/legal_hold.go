package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"stripeseal/client"
)

type legalHoldCommand struct {
	Set     legalHoldSetCommand     `cmd:"" help:"Forbid deleting and overwriting the tiles with a prefix."`
	List    legalHoldListCommand    `cmd:"" help:"List the legal holds."`
	Release legalHoldReleaseCommand `cmd:"" help:"Release a legal hold."`
}

type legalHoldFlags struct {
	prefixFlags
	Name   string `required:"" help:"Name of the hold, such as a case number. Errors show it. One prefix can have several holds."`
	Reason string `required:"" help:"Why the hold is set or released. Only administrators and the audit log see it."`
}

func (f *legalHoldFlags) getHold() client.LegalHold {
	return client.LegalHold{Bucket: f.Bucket, Prefix: f.Prefix, IsPartial: f.IsPartial, Name: f.Name, Reason: f.Reason}
}

type legalHoldSetCommand struct{ legalHoldFlags }

func (c *legalHoldSetCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	hold := c.getHold()
	if err := connection.SetLegalHolds(ctx, c.Bucket, hold); err != nil {
		return fmt.Errorf("set the legal hold %s: %w", hold.Describe(), err)
	}
	fmt.Printf("The legal hold %s is in force. It covers: %s\n", hold.Describe(), formatHeldKeys(hold))
	hasTile := false
	// A credential without the verbs read and list gets no warning.
	err = c.visitTiles(ctx, connection, func(client.Info) bool {
		hasTile = true
		return false
	})
	if err != nil || hasTile {
		return nil
	}
	// The listing fails for a cluster below feature level 3, which retains nothing.
	if retained, _ := connection.ListRetained(ctx, c.Bucket, client.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}); len(retained) > 0 {
		fmt.Println("note: it covers only deleted tiles, which `restore --list` shows.")
	} else {
		fmt.Println("warning: it covers no tile yet. Check the spelling; --partial covers longer names too.")
	}
	return nil
}

func formatHeldKeys(hold client.LegalHold) string {
	if hold.IsPartial {
		return formatText(hold.Prefix + "*")
	}
	return formatScope(hold.Prefix)
}

type legalHoldReleaseCommand struct{ legalHoldFlags }

func (c *legalHoldReleaseCommand) Run(ctx context.Context) error {
	connection, err := c.dialForPrefix(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	hold := c.getHold()
	if err := connection.ReleaseLegalHolds(ctx, c.Bucket, hold); err != nil {
		return fmt.Errorf("release the legal hold %s: %w", hold.Describe(), err)
	}
	fmt.Printf("The legal hold %s is released.\n", hold.Describe())
	others, err := connection.ListLegalHolds(ctx, c.Bucket, c.Prefix)
	if err != nil {
		fmt.Printf("warning: other holds may remain, but they cannot be listed: %v\n", err)
	}
	for _, other := range others {
		if other.Overlaps(hold.Expand()) {
			fmt.Printf("note: the legal hold %s remains\n", other.Describe())
		}
	}
	return nil
}

type legalHoldListCommand struct {
	connectionFlags
	Bucket string `help:"List only the holds of this bucket."`
	Prefix string `help:"List only the holds on a key that starts with this."`
	IsJSON bool   `name:"json" help:"Print a JSON array."`
}

func (c *legalHoldListCommand) Run(ctx context.Context) error {
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	holds, err := connection.ListLegalHolds(ctx, c.Bucket, c.Prefix)
	if err != nil {
		return fmt.Errorf("list the legal holds: %w", err)
	}
	if c.IsJSON {
		return printJSON(os.Stdout, "", append([]client.LegalHold{}, holds...))
	}
	table := newTable()
	fmt.Fprintln(table, "BUCKET\tNAME\tKEYS\tSET AT\tSET BY\tREASON")
	for _, hold := range holds {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", hold.Bucket, formatText(hold.Name), formatHeldKeys(hold), hold.SetAt.Format(time.RFC3339), hold.SetBy, formatText(hold.Reason))
	}
	return table.Flush()
}
