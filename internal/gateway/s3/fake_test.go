package s3

import (
	"context"
	"crypto/md5"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

const fakeMaxTileSize = 1 << 20

// fakeStore is an in-memory Store and clustermap.Source.
type fakeStore struct {
	// ObjectStore is nil, as at feature level 1. The tests of large objects use a cluster.
	ObjectStore
	clusterMap atomic.Pointer[clustermap.Map]
	// pendingMap replaces clusterMap on a refresh.
	pendingMap   atomic.Pointer[clustermap.Map]
	refreshCount atomic.Int64
	// These count the calls of StartReadFor, and the returns of their handlers.
	startedGetCount, finishedGetCount atomic.Int64

	mutex sync.RWMutex
	tiles map[[2]string]client.Result
	// failure is returned by every call, if it is not nil.
	failure      error
	putCount     int
	uploadCounts []int
}

func (f *fakeStore) GetMap() *clustermap.Map { return f.clusterMap.Load() }

func (f *fakeStore) RefreshMap(context.Context) (*clustermap.Map, error) {
	f.refreshCount.Add(1)
	if pending := f.pendingMap.Swap(nil); pending != nil {
		f.clusterMap.Store(pending)
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.GetMap(), f.failure
}

func (f *fakeStore) GetMaxTileSize() int { return fakeMaxTileSize }

func (f *fakeStore) GetMaxObjectSize() int { return fakeMaxTileSize }

func (f *fakeStore) setFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = err
}

func (f *fakeStore) getCounts() (putCount int, uploadCounts []int) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.putCount, f.uploadCounts
}

func (f *fakeStore) checkBucket(name string) error {
	if _, exists := f.GetMap().Buckets[name]; !exists && f.failure == nil {
		return client.ErrNoSuchBucket
	}
	return f.failure
}

// modifyTile calls modify under the lock if condition holds.
func (f *fakeStore) modifyTile(bucket, key string, condition client.Condition, modify func(name [2]string)) (client.Info, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.checkBucket(bucket); err != nil {
		return client.Info{}, err
	}
	name := [2]string{bucket, key}
	stored, exists := f.tiles[name]
	if condition.IfAbsent && exists || condition.IfMD5 != nil && *condition.IfMD5 != stored.Info.MD5 {
		return client.Info{}, client.ErrConditionFailed
	}
	modify(name)
	return f.tiles[name].Info, nil
}

func (f *fakeStore) Put(_ context.Context, bucket string, tile client.Tile) (client.Info, error) {
	if tile.MD5 == nil {
		tile.MD5 = new(md5.Sum(tile.Data))
	}
	return f.modifyTile(bucket, tile.Key, tile.Condition, func(name [2]string) {
		f.putCount++
		f.tiles[name] = client.Result{Data: tile.Data, Info: client.Info{
			Key: tile.Key, Size: len(tile.Data), MD5: *tile.MD5, ModifiedAt: time.Now(), Attributes: tile.Attributes,
		}}
	})
}

func (f *fakeStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	results := make([]client.Result, len(tiles))
	for index, tile := range tiles {
		results[index].Info, results[index].Err = f.Put(ctx, bucket, tile)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.uploadCounts = append(f.uploadCounts, len(tiles))
	return results
}

func (f *fakeStore) Get(_ context.Context, bucket, key string) ([]byte, client.Info, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	stored, exists := f.tiles[[2]string{bucket, key}]
	err := f.checkBucket(bucket)
	if err == nil && !exists {
		err = client.ErrNotFound
	}
	return stored.Data, stored.Info, err
}

func (f *fakeStore) StartReadFor(_, bucket, key string, isInfoOnly bool, handler func(*client.Result)) {
	f.startedGetCount.Add(1)
	go func() {
		var result client.Result
		result.Data, result.Info, result.Err = f.Get(context.Background(), bucket, key)
		if isInfoOnly {
			result.Data = nil
		}
		handler(&result)
		f.finishedGetCount.Add(1)
	}()
}

func (f *fakeStore) Head(ctx context.Context, bucket, key string) (client.Info, error) {
	_, info, err := f.Get(ctx, bucket, key)
	return info, err
}

func (f *fakeStore) Delete(ctx context.Context, bucket, key string) error {
	return f.DeleteIf(ctx, bucket, key, client.Condition{})
}

func (f *fakeStore) DeleteBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results := make([]client.Result, len(keys))
	for index, key := range keys {
		results[index].Err = f.Delete(ctx, bucket, key)
	}
	return results
}

func (f *fakeStore) DeleteIf(_ context.Context, bucket, key string, condition client.Condition) error {
	_, err := f.modifyTile(bucket, key, condition, func(name [2]string) { delete(f.tiles, name) })
	return err
}

func (f *fakeStore) SetAttributes(_ context.Context, bucket, key string, attributes client.Attributes, condition client.Condition) (client.Info, error) {
	return f.modifyTile(bucket, key, condition, func(name [2]string) {
		stored := f.tiles[name]
		stored.Info.Attributes = attributes
		f.tiles[name] = stored
	})
}

func (f *fakeStore) List(_ context.Context, bucket string, options client.ListOptions) (client.ListPage, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	// A common prefix maps to nil.
	entries := make(map[string]*client.Info)
	for name, stored := range f.tiles {
		rest, hasPrefix := strings.CutPrefix(name[1], options.Prefix)
		if name[0] != bucket || !hasPrefix {
			continue
		}
		if directory, _, isFolded := strings.Cut(rest, options.Delimiter); isFolded && options.Delimiter != "" {
			entries[options.Prefix+directory+options.Delimiter] = nil
		} else {
			entries[name[1]] = &stored.Info
		}
	}
	var page client.ListPage
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(name string) bool { return name <= options.StartAfter })
	if len(names) > options.Limit {
		names, page.NextStartAfter = names[:options.Limit], names[options.Limit-1]
	}
	for _, name := range names {
		if info := entries[name]; info != nil {
			page.Tiles = append(page.Tiles, *info)
		} else {
			page.CommonPrefixes = append(page.CommonPrefixes, name)
		}
	}
	return page, f.checkBucket(bucket)
}

func (f *fakeStore) modifyBuckets(modify func(map[string]clustermap.Bucket) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := *f.GetMap()
	next.Buckets = maps.Clone(next.Buckets)
	err := modify(next.Buckets)
	if err == nil {
		f.clusterMap.Store(&next)
	}
	return err
}

func (f *fakeStore) CreateBucket(_ context.Context, name string) error {
	return f.modifyBuckets(func(buckets map[string]clustermap.Bucket) error {
		if _, exists := buckets[name]; exists {
			return client.ErrBucketExists
		}
		buckets[name] = clustermap.Bucket{CreatedAt: time.Now()}
		return nil
	})
}

func (f *fakeStore) DeleteBucket(_ context.Context, name string) error {
	return f.modifyBuckets(func(buckets map[string]clustermap.Bucket) error {
		for tileName := range f.tiles {
			if tileName[0] == name {
				return client.ErrBucketNotEmpty
			}
		}
		delete(buckets, name)
		return f.checkBucket(name)
	})
}

func (f *fakeStore) GetBucket(_ context.Context, name string) (client.Bucket, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	bucket := f.GetMap().Buckets[name]
	return client.Bucket{Name: name, CreatedAt: bucket.CreatedAt, Lifecycle: bucket.Lifecycle, CORS: bucket.CORS}, f.checkBucket(name)
}

func (f *fakeStore) ListBuckets(context.Context) (buckets []client.Bucket, _ error) {
	for _, name := range slices.Sorted(maps.Keys(f.GetMap().Buckets)) {
		buckets = append(buckets, client.Bucket{Name: name})
	}
	return buckets, nil
}

func (f *fakeStore) SetBucketLifecycle(_ context.Context, name string, rules []client.LifecycleRule) error {
	return f.modifyBuckets(func(buckets map[string]clustermap.Bucket) error {
		buckets[name] = clustermap.Bucket{Lifecycle: rules, CORS: buckets[name].CORS}
		return f.checkBucket(name)
	})
}

func (f *fakeStore) SetBucketCORS(_ context.Context, name, document string) error {
	return f.modifyBuckets(func(buckets map[string]clustermap.Bucket) error {
		buckets[name] = clustermap.Bucket{Lifecycle: buckets[name].Lifecycle, CORS: document}
		return f.checkBucket(name)
	})
}

func (*fakeStore) UploadPart(context.Context, string, string, int, client.Object) (client.Part, error) {
	return client.Part{}, client.ErrNoSuchUpload
}

func (*fakeStore) FindEarlierAttempt(context.Context, string, string, [md5.Size]byte) (time.Time, error) {
	return time.Time{}, nil
}

func (f *fakeStore) SetBucketSettings(_ context.Context, name string, _ client.BucketSettings) error {
	return f.checkBucket(name)
}
