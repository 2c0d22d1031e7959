package control

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

func changeTestBucket(t *testing.T, current *state, request protocol.BucketRequest) *state {
	return mustApply(t, current)(planBucketChange(current, &request, time.Unix(1e9, 0)))
}

func TestCostOfABucketDoesNotGrowWithTheirNumber(t *testing.T) {
	current := newTestState(t, 12, 3, 96)
	cache := mapCache{disk: device.NewMemoryDisk().Attach(sched.Real{})}
	var sentSize int
	var writtenSizes, sentSizes []int64
	for count := 1; count <= 3000; count++ {
		known := current.Version
		current = changeTestBucket(t, current, protocol.BucketRequest{Action: protocol.BucketCreate, Name: fmt.Sprint("bucket-", count)})
		if err := cache.save(current); err != nil {
			t.Fatal(err)
		}
		sentSize += len(mustEncode(t, current.getDelta(known)))
		sentSize += len(mustEncode(t, current.describeMap(protocol.GetMapRequest{KnownVersion: known, AcceptsBucketPages: true}).Map.Buckets))
		if count%300 != 0 {
			continue
		}
		writtenSizes = append(writtenSizes, cache.disk.GetCounters().Written[device.CauseMetadata])
		sentSizes = append(sentSizes, int64(sentSize))
		cache = mapCache{disk: cache.disk}
		if loaded, err := cache.load(); err != nil || !reflect.DeepEqual(loaded.Map, current.Map) {
			t.Fatalf("the cache of %d buckets has another map, or error %v", count, err)
		}
	}
	if writtenSizes[9] > 12*writtenSizes[0] || sentSizes[9] > 3000*600 {
		t.Errorf("each 300 buckets brought the bytes written to %v, and the bytes sent to %v", writtenSizes, sentSizes)
	}
}

func TestBucketsOfLevel1MoveIntoPages(t *testing.T) {
	current := newTestState(t, 12, 3, 96)
	var history []*state
	change := func(request protocol.BucketRequest) {
		history = append(history, current)
		current = changeTestBucket(t, current, request)
	}
	created := clustermap.Bucket{CreatedAt: time.Unix(1e9, 0).UTC()}
	for _, name := range []string{"kept", "deleted"} {
		access := current.access
		access.Buckets = cloneMap(access.Buckets)
		access.Buckets[name] = created
		history, current = append(history, current), mustApply(t, current)(planAccess(current, access))
	}
	change(protocol.BucketRequest{Action: protocol.BucketClose, Name: "deleted"})
	change(protocol.BucketRequest{Action: protocol.BucketCreate, Name: "new"})
	change(protocol.BucketRequest{Action: protocol.BucketDelete, Name: "deleted", ClosedVersion: current.Buckets["deleted"].ClosedVersion})
	forced := history[2].newDelta()
	forced.From, forced.Version = 0, current.Version+1
	forced.setAccess(history[2].access)
	forced.setAllBucketPages(history[2])
	if restored := mustApply(t, current)(forced, nil); !reflect.DeepEqual(restored.Buckets, history[2].Buckets) {
		t.Errorf("a forced recovery of an earlier map gives the buckets %v", restored.Buckets)
	}
	expected := map[string]clustermap.Bucket{"kept": created, "new": created}
	for _, old := range append(history, &state{}) {
		response := current.describeMap(protocol.GetMapRequest{KnownVersion: old.Version, AcceptsBucketPages: true})
		if merged := response.GetMap(&old.Map); !reflect.DeepEqual(merged.Buckets, expected) {
			t.Errorf("a client with version %d gets the buckets %v", old.Version, merged.Buckets)
		}
		if updated := mustApply(t, old)(current.getDelta(old.Version), nil); !reflect.DeepEqual(updated.Buckets, expected) {
			t.Errorf("a node with version %d gets the buckets %v", old.Version, updated.Buckets)
		}
	}
}
