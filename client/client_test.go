package client

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func expectError(t *testing.T, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Errorf("error is %v, expected %v", err, target)
		}
	}
}

func getError[T any](_ T, err error) error { return err }

func expectSuccess(t *testing.T, results []Result) {
	t.Helper()
	if index := slices.IndexFunc(results, func(result Result) bool { return result.Err != nil }); index >= 0 {
		t.Errorf("result %d has error %v", index, results[index].Err)
	}
}

func listKeys(tiles []Tile) (keys []string) {
	for _, listed := range tiles {
		keys = append(keys, listed.Key)
	}
	return keys
}

func expectContents(t *testing.T, client *Client, tiles []Tile) {
	t.Helper()
	keys := listKeys(tiles)
	for index, result := range client.GetBatch(t.Context(), testBucket, keys) {
		if data := tiles[index].Data; result.Err != nil || !bytes.Equal(result.Data, data) || result.Info.MD5 != md5.Sum(data) || result.Info.Key != keys[index] {
			t.Errorf("key %q has %d bytes, Info %v and error %v", keys[index], len(result.Data), result.Info, result.Err)
			return
		}
	}
}

func TestSingleTileOperations(t *testing.T) {
	runSimulation(t, 1, func(_ *fakeCluster, client *Client, _ *simnet.Network) {
		ctx, source := t.Context(), Tile{Key: "a/b", Data: []byte("tile"), Attributes: Attributes{ContentType: "image/png"}, Condition: Condition{IfAbsent: true}}
		written, err := client.Put(ctx, testBucket, source)
		expectError(t, err, nil)
		if data, info, err := client.Get(ctx, testBucket, source.Key); string(data) != "tile" || !reflect.DeepEqual(info, written) {
			t.Errorf("Get returned %q, %v and %v; expected %v", data, info, err, written)
		}
		expectError(t, getError(client.Put(ctx, testBucket, source)), ErrConditionFailed)
		wrongMD5 := Condition{IfMD5: &[md5.Size]byte{1}}
		expectError(t, getError(client.SetAttributes(ctx, testBucket, source.Key, Attributes{}, wrongMD5)), ErrConditionFailed)
		changed, err := client.SetAttributes(ctx, testBucket, source.Key, Attributes{Expires: "never"}, Condition{})
		if info, _ := client.Head(ctx, testBucket, source.Key); !reflect.DeepEqual(info, changed) || info.Attributes.Expires != "never" {
			t.Errorf("Head returned %v, and SetAttributes %v and %v", info, changed, err)
		}
		expectError(t, client.DeleteIf(ctx, testBucket, source.Key, wrongMD5), ErrConditionFailed)
		expectError(t, client.Delete(ctx, testBucket, source.Key), nil)
		expectError(t, getError(client.Head(ctx, testBucket, source.Key)), ErrNotFound)
	})
}

func TestInvalidInputIsNotSent(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		results := client.PutBatch(t.Context(), testBucket, []Tile{
			{Key: "large", Data: make([]byte, client.GetMaxTileSize()+1)},
			{}, {Key: strings.Repeat("k", 1025)}, {Key: "k", Attributes: Attributes{Expires: strings.Repeat("x", 9000)}},
		})
		expectError(t, results[0].Err, ErrTooLarge)
		for _, result := range results {
			expectError(t, result.Err, ErrInvalid)
		}
		for _, name := range []string{"", "ab", "Upper", "a..b", "-ab", "10.0.0.1", "a\x00b", strings.Repeat("a", 64)} {
			expectError(t, client.CreateBucket(t.Context(), name), ErrInvalid)
			expectError(t, client.Delete(t.Context(), name, "key"), ErrInvalid)
		}
		if len(cluster.callCounts) > 0 {
			t.Errorf("calls were sent: %v", cluster.callCounts)
		}
	})
}

func TestBatchesSurviveLossAndShardChanges(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, network *simnet.Network) {
		tiles := slices.Concat(makeTiles("large/%d", 12, 1<<20), makeTiles("many/%d", 20000, 4), makeTiles("s%d/t", 500, 100), makeTiles(strings.Repeat("k", 1000)+"%d", 1500, 4))
		network.SetFaults(simnet.Faults{LossProbability: 0.1})
		cluster.setShardCount(11)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
		expectContents(t, client, tiles)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
		cluster.setShardCount(17)
		expectContents(t, client, tiles)
	})
}

func TestMutationsOfOneKeyKeepTheirOrder(t *testing.T) {
	for seed := range uint64(4) {
		runSimulation(t, seed, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
			cluster.setShardCount(8 + 5*int(seed))
			tiles := makeTiles("%d", 30000, 4)
			for index := range tiles {
				tiles[index].Key = fmt.Sprint(index % 2)
			}
			expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
			expectContents(t, client, tiles[len(tiles)-2:])
		})
	}
}

func TestUploadSplitsPrefixEvenly(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		expectSuccess(t, client.Upload(t.Context(), testBucket, makeTiles("slide/9/%d", 6000, 6000)))
		if counts := cluster.writeCounts; len(counts) != 2 || slices.Min(counts) < 2999 || cluster.callCounts[rpc.MethodWriteDirect] != 2 {
			t.Errorf("requests have %v tiles, expected two direct writes of 3000", counts)
		}
	})
}

func TestUnreadableTileIsRetriedThenUnavailable(t *testing.T) {
	for _, damage := range []func(*protocol.ReadResult){
		func(result *protocol.ReadResult) { result.Outcome = protocol.OutcomeUnavailable },
		func(result *protocol.ReadResult) { result.Data = []byte("junk") },
	} {
		runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
			tiles := makeTiles("%d", 1, 4)
			expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
			cluster.editRead = damage
			data, _, err := client.Get(t.Context(), testBucket, "0")
			if expectError(t, err, ErrUnavailable, ErrRefused); data != nil {
				t.Errorf("Get returned %q", data)
			}
			cluster.world.After(time.Second, func() { cluster.editRead = func(*protocol.ReadResult) {} })
			expectContents(t, client, tiles)
		})
	}
}

func TestStartGetRetriesAsGetDoes(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, network *simnet.Network) {
		tiles := makeTiles("s%d/t", 50, 100)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
		getTile := func(bucket, key string) (data []byte, err error) {
			var done sched.Event
			client.StartGet(bucket, key, func(result *Result) {
				data, err = bytes.Clone(result.Data), result.Err
				done.Set()
			})
			done.Wait(t.Context(), client.scheduler, sched.Forever)
			return data, err
		}
		expectError(t, getError(getTile(testBucket, "absent")), ErrNotFound)
		expectError(t, getError(getTile("absent", tiles[0].Key)), ErrNoSuchBucket)
		cluster.editRead = func(result *protocol.ReadResult) { result.Data = bytes.Repeat([]byte("junk"), 25) }
		expectError(t, getError(getTile(testBucket, tiles[0].Key)), ErrUnavailable)
		cluster.editRead = func(*protocol.ReadResult) {}

		network.SetFaults(simnet.Faults{LossProbability: 0.1})
		cluster.setShardCount(11)
		for _, expected := range tiles {
			if data, err := getTile(testBucket, expected.Key); err != nil || !bytes.Equal(data, expected.Data) {
				t.Errorf("key %q has %d bytes and error %v", expected.Key, len(data), err)
			}
		}
	})
}

func TestBuckets(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		ctx := t.Context()
		expectError(t, client.Delete(ctx, "other", "key"), ErrNoSuchBucket)
		expectError(t, getError(cluster.serveChangeBucket("", protocol.BucketRequest{Action: protocol.BucketCreate, Name: "other"})), nil)
		expectError(t, getError(client.Put(ctx, "other", Tile{Key: "key"})), nil)
		expectError(t, client.CreateBucket(ctx, "other"), ErrBucketExists)
		expectError(t, client.DeleteBucket(ctx, "other"), ErrBucketNotEmpty)
		expectSuccess(t, client.DeleteBatch(ctx, "other", []string{"key"}))
		expectError(t, client.DeleteBucket(ctx, "other"), nil)
		expectError(t, client.Delete(ctx, "other", "key"), ErrNoSuchBucket)
		expectError(t, client.SetBucketCORS(ctx, testBucket, "document"), nil)
		if buckets, err := client.ListBuckets(ctx); len(buckets) != 1 || buckets[0].CORS != "document" {
			t.Errorf("ListBuckets returned %v and %v", buckets, err)
		}
		cluster.isControlDown = true
		expectError(t, getError(client.GetBucket(ctx, testBucket)), nil)
		expectError(t, getError(client.GetBucket(ctx, "other")), ErrUnavailable)
		expectError(t, client.CreateBucket(ctx, "other"), ErrUnavailable)
		cluster.isControlDown, cluster.isChangeInterrupted = false, true
		expectError(t, client.CreateBucket(ctx, "other"), ErrUnknownOutcome)
	})
}

func TestDeletePrefixAndPurge(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		cluster.limitPage = func(limit int) int { return min(limit, 7) }
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, slices.Concat(makeTiles("lab/s%d.dzi", 30, 4), makeTiles("lab/s%d/t", 30, 4))))
		kept := append(makeTiles("lab/t%d", 5, 4), makeTiles("lab/s1/new%d", 5, 4)...)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, kept[:5]))
		cutoff := time.UnixMilli(cluster.clock + 1)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, kept[5:]))
		cluster.setShardCount(13)
		if count, err := client.DeletePrefix(t.Context(), testBucket, "lab/s", cutoff); count != 60 || len(cluster.tiles) != len(kept) {
			t.Errorf("DeletePrefix returned %d and %v, and kept %d tiles", count, err, len(cluster.tiles))
		}
		expectContents(t, client, kept)
		cluster.world.After(500*time.Millisecond, func() { cluster.setShardCount(14) })
		if result, err := client.Purge(t.Context(), testBucket, "lab/"); !slices.Equal(result.PendingNodes, []int{4}) || cluster.world.Now() < time.Second {
			t.Errorf("Purge returned %v and %v at %v", result, err, cluster.world.Now())
		}
	})
}

// dialFakeCluster uses TCP. It first checks that a wrong secret is denied.
func dialFakeCluster(t *testing.T) (*fakeCluster, *Client) {
	t.Helper()
	node, err := rpc.NewEndpoint(rpc.Config{ListenAddress: "127.0.0.1:0", NodeSecret: "node", LookupSecret: func(string) (string, bool) { return "secret", true }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	cluster := newFakeCluster(t, node, node.GetAddress())
	config := Config{Addresses: []string{node.GetAddress()}, AccessKey: "key", SecretKey: "wrong"}
	expectError(t, getError(Dial(t.Context(), config)), ErrDenied)
	config.SecretKey = "secret"
	client, err := Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return cluster, client
}

func TestDialOverTCP(t *testing.T) {
	_, client := dialFakeCluster(t)
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			tiles := makeTiles(fmt.Sprint("s", index, "/%d"), 300, 6000)
			expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
			expectContents(t, client, tiles)
		})
	}
	group.Wait()
}

func TestAttributesHaveStableEncoding(t *testing.T) {
	for expected, attributes := range map[string]Attributes{
		"":                        {},
		"40":                      {ContentType: "image/jpeg"},
		"4751" + "1001020304":     {ContentType: "application/octet-stream", ContentEncoding: "gzip", ChecksumAlgorithm: "CRC32", Checksum: []byte{1, 2, 3, 4}},
		"010278" + "0802780109":   {ContentType: "x", ChecksumAlgorithm: "x", Checksum: []byte{9}},
		"09026101" + "200b71a005": {Metadata: map[string]string{"mtime": "170.5", "a": ""}},
	} {
		encoded := appendAttributes(nil, &attributes)
		if decoded, err := decodeAttributes(encoded); fmt.Sprintf("%x", encoded) != expected || !reflect.DeepEqual(decoded, attributes) {
			t.Errorf("%v is encoded as %x, expected %s, and decoded as %v and %v", attributes, encoded, expected, decoded, err)
		}
	}
	expectError(t, getError(decodeAttributes([]byte{0xf0})), ErrUnavailable)
}

func FuzzAttributes(f *testing.F) {
	f.Add("image/png", "mtime", "2027-01-07T13:00:00Z", []byte{0x20, 0x0b, 0x71})
	f.Fuzz(func(t *testing.T, header, name, value string, raw []byte) {
		_, _ = decodeAttributes(raw) // It must not panic.
		expected := Attributes{ContentType: header, CacheControl: value, Metadata: map[string]string{name: value}}
		if actual, err := decodeAttributes(appendAttributes(nil, &expected)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %v and %v, expected %v", actual, err, expected)
		}
	})
}
