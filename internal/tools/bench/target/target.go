// Package target adapts the stores that the load generator drives: a Stripeseal cluster through
// the Go client, or any S3 endpoints.
package target

import (
	"context"
	"errors"
	"time"

	"stripeseal/client"
)

// PageSize is the most tiles in one page of a listing.
const PageSize = 1000

// Target is one bucket of a store. Its errors follow package client: a mutation that failed with
// client.ErrRefused had no effect, and one that failed otherwise may have been applied. Methods
// are called concurrently.
type Target interface {
	// CreateBucket succeeds if the bucket exists already.
	CreateBucket(ctx context.Context) error
	// PutTiles sets errs[i] to the outcome of tiles[i]. isDirect selects direct seal.
	PutTiles(ctx context.Context, tiles []client.Tile, isDirect bool, errs []error)
	// GetTiles calls visit once for each index of keys. data is valid during that call.
	GetTiles(ctx context.Context, keys []string, visit func(index int, data []byte, err error))
	// DeleteTiles sets errs[i] to the outcome for keys[i].
	DeleteTiles(ctx context.Context, keys []string, errs []error)
	// ListPage returns the keys and sizes of at most PageSize tiles.
	ListPage(ctx context.Context, prefix, startAfter string) (tiles []client.Info, isTruncated bool, err error)
	DeletePrefix(ctx context.Context, prefix string) error
}

// Native is a Target that uses the Go client: its single calls for one tile, else its batch calls.
type Native struct {
	Client *client.Client
	Bucket string
}

// CreateBucket implements Target.
func (n Native) CreateBucket(ctx context.Context) error {
	if err := n.Client.CreateBucket(ctx, n.Bucket); !errors.Is(err, client.ErrBucketExists) {
		return err
	}
	return nil
}

// PutTiles implements Target.
func (n Native) PutTiles(ctx context.Context, tiles []client.Tile, isDirect bool, errs []error) {
	switch {
	case isDirect:
		copyErrors(errs, n.Client.Upload(ctx, n.Bucket, tiles))
	case len(tiles) == 1:
		_, errs[0] = n.Client.Put(ctx, n.Bucket, tiles[0])
	default:
		copyErrors(errs, n.Client.PutBatch(ctx, n.Bucket, tiles))
	}
}

// GetTiles implements Target.
func (n Native) GetTiles(ctx context.Context, keys []string, visit func(int, []byte, error)) {
	var buffer client.Buffer
	defer buffer.Release()
	if ctx = client.WithBuffer(ctx, &buffer); len(keys) == 1 {
		data, _, err := n.Client.Get(ctx, n.Bucket, keys[0])
		visit(0, data, err)
		return
	}
	results := n.Client.GetBatch(ctx, n.Bucket, keys)
	for index := range results {
		visit(index, results[index].Data, results[index].Err)
	}
}

// DeleteTiles implements Target.
func (n Native) DeleteTiles(ctx context.Context, keys []string, errs []error) {
	if len(keys) == 1 {
		errs[0] = n.Client.Delete(ctx, n.Bucket, keys[0])
		return
	}
	copyErrors(errs, n.Client.DeleteBatch(ctx, n.Bucket, keys))
}

// ListPage implements Target.
func (n Native) ListPage(ctx context.Context, prefix, startAfter string) ([]client.Info, bool, error) {
	page, err := n.Client.List(ctx, n.Bucket, client.ListOptions{Prefix: prefix, StartAfter: startAfter, Limit: PageSize})
	return page.Tiles, page.NextStartAfter != "", err
}

// DeletePrefix implements Target.
func (n Native) DeletePrefix(ctx context.Context, prefix string) error {
	_, err := n.Client.DeletePrefix(ctx, n.Bucket, prefix, time.Time{})
	return err
}

func copyErrors(errs []error, results []client.Result) {
	for index := range results {
		errs[index] = results[index].Err
	}
}
