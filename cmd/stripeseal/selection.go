package main

import (
	"context"
	"errors"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/transfer"
)

// prefixFlags selects the tiles of a bucket.
type prefixFlags struct {
	connectionFlags
	Bucket    string `required:"" help:"Name of the bucket."`
	Prefix    string `help:"NAME/ selects that directory. NAME also selects the key NAME, NAME.dzi and NAME_files/, but no longer name."`
	IsPartial bool   `name:"partial" help:"Select every key that starts with --prefix, so that study-1 selects study-10 too."`
	IsAll     bool   `name:"all" help:"Select the whole bucket."`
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

func (f *prefixFlags) getSelection() tile.Selection {
	return tile.Selection{Prefix: f.Prefix, IsPartial: f.IsPartial}
}

// visitTiles calls visit for each selected tile, until it returns false.
func (f *prefixFlags) visitTiles(ctx context.Context, connection *client.Client, visit func(client.Info) bool) error {
	for tiles, err := range transfer.ListSelection(ctx, connection, f.Bucket, f.getSelection()) {
		if err != nil {
			return err
		}
		for _, info := range tiles {
			if !visit(info) {
				return nil
			}
		}
	}
	return nil
}
