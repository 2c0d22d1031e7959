package main

import (
	"context"

	"stripeseal/client"
	"stripeseal/internal/tools/transfer"
)

type exportCommand struct {
	connectionFlags
	Source          transfer.Location `arg:"" name:"bucket[/prefix]" help:"Tiles to copy: the whole bucket, or the keys that start with PREFIX/."`
	OutputDirectory string            `arg:"" name:"directory" help:"Destination. It is created if needed, and existing files are replaced."`
	Merges          bool              `name:"merge" help:"Accept files in the directory that are no tiles of the source. Otherwise they are named, and the exit code is 1, because an import would store them."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	return c.runTransfer(ctx, transferWords{"exported", "files"}, func(connection *client.Client, observer transfer.Observer) (transfer.Summary, error) {
		if c.Merges {
			return transfer.ExportAndMerge(ctx, connection, c.Source, c.OutputDirectory, observer)
		}
		return transfer.Export(ctx, connection, c.Source, c.OutputDirectory, observer)
	})
}
