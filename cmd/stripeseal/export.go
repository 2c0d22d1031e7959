package main

import (
	"context"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/transfer"
)

type exportCommand struct {
	connectionFlags
	Source          transfer.Location `arg:"" name:"bucket[/prefix]" help:"Tiles to copy: the whole bucket, or the directory PREFIX/. A name without a final slash is refused if it selects more; see --keep-name."`
	OutputDirectory string            `arg:"" name:"directory" help:"Destination. It is created if needed, and existing files are replaced."`
	KeepsName       bool              `name:"keep-name" help:"Export all that a name selects, under its own names: NAME, NAME.dzi, NAME/ and NAME_files/."`
	Merges          bool              `name:"merge" help:"Accept files in the directory that are no tiles of the source. Otherwise they are named, and the exit code is 1, because an import would store them."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	return c.runTransfer(ctx, progress.Words{Verb: "exported", Noun: "files"}, func(connection *client.Client, observer progress.Observer) (_ progress.Summary, err error) {
		source := c.Source
		if !c.KeepsName {
			if source, err = transfer.ResolveExportSource(ctx, connection, source); err != nil {
				return progress.Summary{}, err
			}
		}
		if c.Merges {
			return transfer.ExportAndMerge(ctx, connection, source, c.OutputDirectory, observer)
		}
		return transfer.Export(ctx, connection, source, c.OutputDirectory, observer)
	})
}
