package bench

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/tools/bench/target"
)

// fakeTarget is an in-memory target.Target. Its hooks run with the mutex held.
type fakeTarget struct {
	// interceptMutation decides whether a put (data is not nil) or delete is applied, and its answer.
	interceptMutation func(key string, data []byte) (isApplied bool, err error)
	interceptRead     func(data []byte) []byte
	interceptList     func(tiles []client.Info) []client.Info

	mutex sync.Mutex
	tiles map[string][]byte
}

func newFakeTarget() *fakeTarget {
	return &fakeTarget{
		tiles:             map[string][]byte{},
		interceptMutation: func(string, []byte) (bool, error) { return true, nil },
		interceptRead:     func(data []byte) []byte { return data },
		interceptList:     func(tiles []client.Info) []client.Info { return tiles },
	}
}

func (f *fakeTarget) CreateBucket(context.Context) error { return nil }

func (f *fakeTarget) mutate(key string, data []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isApplied, err := f.interceptMutation(key, data)
	if isApplied && data == nil {
		delete(f.tiles, key)
	} else if isApplied {
		f.tiles[key] = data
	}
	return err
}

func (f *fakeTarget) PutTiles(_ context.Context, tiles []client.Tile, _ bool, errs []error) {
	for index, tile := range tiles {
		errs[index] = f.mutate(tile.Key, tile.Data)
	}
}

func (f *fakeTarget) DeleteTiles(_ context.Context, keys []string, errs []error) {
	for index, key := range keys {
		errs[index] = f.mutate(key, nil)
	}
}

func (f *fakeTarget) GetTiles(_ context.Context, keys []string, visit func(int, []byte, error)) {
	for index, key := range keys {
		f.mutex.Lock()
		data, err := f.tiles[key], client.ErrNotFound
		if data != nil {
			data, err = f.interceptRead(data), nil
		}
		f.mutex.Unlock()
		visit(index, data, err)
	}
}

func (f *fakeTarget) listTiles(prefix, startAfter string) (tiles []client.Info) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(f.tiles)) {
		if strings.HasPrefix(key, prefix) && key > startAfter {
			tiles = append(tiles, client.Info{Key: key, Size: len(f.tiles[key])})
		}
	}
	return f.interceptList(tiles)
}

func (f *fakeTarget) ListPage(_ context.Context, prefix, startAfter string) ([]client.Info, bool, error) {
	tiles := f.listTiles(prefix, startAfter)
	return tiles[:min(len(tiles), target.PageSize)], len(tiles) > target.PageSize, nil
}

func (f *fakeTarget) DeletePrefix(_ context.Context, prefix string) error {
	for _, listed := range f.listTiles(prefix, "") {
		if err := f.mutate(listed.Key, nil); err != nil {
			return err
		}
	}
	return nil
}
