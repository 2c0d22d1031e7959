package main

import (
	"context"
	"errors"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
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

// expandSelection returns the selected keys and key prefixes.
func (f *prefixFlags) expandSelection() (keys, prefixes []string) {
	if f.IsPartial {
		return nil, []string{f.Prefix}
	}
	return tile.Scope(f.Prefix).Expand()
}

// visitTiles calls visit for each selected tile, until it returns false.
func (f *prefixFlags) visitTiles(ctx context.Context, connection *client.Client, visit func(client.Info) bool) error {
	keys, prefixes := f.expandSelection()
	for _, key := range keys {
		info, err := connection.Head(ctx, f.Bucket, key)
		if errors.Is(err, client.ErrNotFound) {
			continue
		}
		if err != nil || !visit(info) {
			return err
		}
	}
	for _, prefix := range prefixes {
		for options := (client.ListOptions{Prefix: prefix}); ; {
			page, err := connection.List(ctx, f.Bucket, options)
			if err != nil {
				return err
			}
			for _, info := range page.Tiles {
				if !visit(info) {
					return nil
				}
			}
			if page.NextStartAfter == "" {
				break
			}
			options.StartAfter = page.NextStartAfter
		}
	}
	return nil
}
