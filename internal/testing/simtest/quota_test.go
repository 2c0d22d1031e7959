package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// maxQuotaDelay is the time in which the manual says that a quota takes effect.
const maxQuotaDelay = 5 * time.Second

func (r *trial) setTileQuota(ctx context.Context, tileCount int64) error {
	return r.observer.client.SetBucketSettings(ctx, simcluster.Bucket, client.BucketSettings{QuotaTileCount: &tileCount})
}

// TestRandomQuotas checks the history of a workload whose bucket keeps reaching its quota, under random faults.
func TestRandomQuotas(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	refusalCount := 0
	for seed := first; seed <= first+(last-first)/8; seed++ {
		runSeedSubtest(t, seed, func(t *testing.T) {
			options, description := drawOptions(seed, allFaults, rand.New(rand.NewPCG(seed, 0)))
			options.Settings.Level = clustermap.LatestLevel
			result := runTrial(t, options, func(r *trial) {
				r.logEvent("%s", description)
				r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
				load := r.startWorkload()
				load.startS3Callers()
				load.startLoop(r.observer, 8*time.Second, func(ctx context.Context, _ *caller) {
					_ = r.setTileQuota(ctx, choose[int64](r.random, 0, 1, 50, 150)) // Faults may refuse it.
					r.Sleep(2 * time.Second)
				})
				r.Sleep(2 * maxQuotaDelay)
				r.runRound(allFaults, load.callers)
				load.stop()
				r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
				r.waitUntil(func() error { return r.setTileQuota(background, 0) })
				r.verifyCluster()
			})
			for _, operation := range result.operations {
				if strings.Contains(operation.Error, "quota exceeded") {
					refusalCount++
				}
			}
		})
	}
	if refusalCount == 0 && last-first+1 >= defaultSeedCount {
		t.Error("no quota has refused a put")
	}
}

// usageBlocker fails the calls for the usage of buckets while *isBlocked.
type usageBlocker struct {
	rpc.Transport
	isBlocked *bool
}

func (b usageBlocker) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodGetQuotaUsage && *b.isBlocked {
		return nil, errors.New("the test has blocked the call")
	}
	return b.Transport.Call(ctx, address, method, timeout, body...)
}

func TestQuotaStopsAndResumesPuts(t *testing.T) {
	t.Parallel()
	isUsageBlocked := false
	configure := func(config *node.Config) { config.Transport = usageBlocker{config.Transport, &isUsageBlocked} }
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 5, Configure: configure}, func(r *trial) {
		const quota = 40
		putTile := func(index int) error {
			return r.observer.putTiles(background, r.newTile(fmt.Sprintf("slide-%d/0", index), 100))
		}
		requireRefusal := func() {
			if err := putTile(1000); !errors.Is(err, client.ErrQuotaExceeded) {
				r.Fatalf("the put returned %v, expected ErrQuotaExceeded", err)
			}
		}
		r.Require(errors.Join(r.setTileQuota(background, quota), r.observer.client.CreateBucket(background, "other")))
		for index := range quota - 1 {
			r.Require(putTile(index))
		}
		r.Sleep(maxQuotaDelay)
		r.Require(putTile(quota - 1))
		r.Sleep(maxQuotaDelay)
		requireRefusal()
		r.Require(getError(r.observer.client.Put(background, "other", r.newTile("slide/0", 100))))
		r.Require(getError(r.observer.client.DeletePrefix(background, "other", "slide/", time.Time{})))

		// While a shard has no leader that answers, its tiles are missing from the sum.
		isUsageBlocked = true
		r.Sleep(2 * maxQuotaDelay)
		requireRefusal()
		isUsageBlocked = false
		for _, machine := range slices.Repeat(r.Machines, 5) {
			machine.Kill()
			for range 15 {
				r.Sleep(200 * time.Millisecond)
				requireRefusal()
			}
			startIfStopped(machine)
			r.WaitUntilHealthy()
			r.Sleep(r.drawDuration(2 * maxQuotaDelay))
		}

		r.Require(r.observer.deleteTiles(background, "slide-0/0"))
		r.Sleep(maxQuotaDelay)
		r.Require(putTile(quota))
		r.Sleep(maxQuotaDelay)
		r.Require(r.setTileQuota(background, quota-1))
		requireRefusal()
		r.Require(errors.Join(r.setTileQuota(background, 2*quota), putTile(quota+1)))
		r.verifyCluster()
	})
}

func TestQuotaStopsEveryWriteThatStoresAnything(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		const key = "slide/0"
		owner := r.observer.client
		id, _, err := uploadParts(background, owner, key)
		r.Require(errors.Join(err, r.observer.putTiles(background, r.newTile(key, 100))))
		record := client.Tile{Key: tile.NewUploadKey(key, strings.Repeat("a", tile.UploadIDLength)), Data: []byte("uncounted")}
		r.requireErrorIs("Put of a record with content", getError(owner.Put(background, simcluster.Bucket+tile.UploadsSuffix, record)), client.ErrInvalid)
		r.Require(r.setTileQuota(background, 1))
		r.Sleep(maxQuotaDelay)
		r.requireErrorIs("CreateUpload", getError(owner.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})), client.ErrQuotaExceeded)
		r.requireErrorIs("UploadPart without content", getError(owner.UploadPart(background, simcluster.Bucket, id, 1, newObject(key, nil))), client.ErrQuotaExceeded)
		_, err = owner.SetAttributes(background, simcluster.Bucket, key, client.Attributes{ContentType: "new"}, client.Condition{})
		r.requireErrorIs("SetAttributes", err, client.ErrQuotaExceeded)
		r.Require(owner.AbortUpload(background, simcluster.Bucket, key, id))
	})
}

func TestQuotaCountsAnUploadOnceFromItsFirstPart(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{ShardCount: 4}, func(r *trial) {
		const partSize, maxTableSize = 1 << 20, 1 << 10
		owner := r.observer.client
		requireUsage := func(expected int64) {
			r.T.Helper()
			r.WaitForStatus(fmt.Sprint("quota_used_bytes of ", expected), time.Minute, func(current *status.Status) bool {
				return len(current.Buckets) > 0 && current.Buckets[0].QuotaBytes >= expected && current.Buckets[0].QuotaBytes <= expected+maxTableSize
			})
		}
		uploadPart := func(key string) (string, client.Part) {
			uploadID, err := owner.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})
			r.Require(err)
			part, err := owner.UploadPart(background, simcluster.Bucket, uploadID, 1, client.Object{Key: key, Content: bytes.NewReader(make([]byte, partSize))})
			r.Require(err)
			return uploadID, part
		}
		r.Require(owner.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{QuotaBytes: new(int64(2 * partSize))}))
		uploadID, part := uploadPart("completed")
		r.Require(getError(owner.CompleteUpload(background, simcluster.Bucket, "completed", uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})))
		requireUsage(partSize)
		uploadPart("open")
		r.restartWithClockOffset(0)
		requireUsage(2 * partSize)
		r.Sleep(maxQuotaDelay)
		if err := getError(owner.Put(background, simcluster.Bucket, r.newTile("slide/0", 100))); !errors.Is(err, client.ErrQuotaExceeded) {
			r.Fatalf("the put returned %v, expected ErrQuotaExceeded", err)
		}
		r.Require(owner.Delete(background, simcluster.Bucket, "completed"))
		requireUsage(partSize)
	})
}

func TestQuotaCountsRetainedTilesAndPermitsTheirRestore(t *testing.T) {
	t.Parallel()
	const tileCount, tileSize, period = 20, 100, 2 * time.Minute
	for name, settings := range map[string]client.BucketSettings{
		"bytes": {QuotaBytes: new(int64(2 * tileCount * tileSize))},
		"tiles": {QuotaTileCount: new(int64(2 * tileCount))},
	} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
				owner := r.observer.client
				putTile := func() error {
					return getError(owner.Put(background, simcluster.Bucket, r.newTile("other/0", tileSize)))
				}
				requireRefusal := func() {
					r.T.Helper()
					r.Sleep(maxQuotaDelay)
					requireErrors(r.Cluster, client.ErrQuotaExceeded, map[string]error{"put": putTile()})
				}
				settings.UndeletePeriod = new(period)
				r.Require(owner.SetBucketSettings(background, simcluster.Bucket, settings))
				r.putNumberedTiles("slide", tileCount, tileSize)
				r.Sleep(maxQuotaDelay)
				asOf := r.Main.WallTime()
				r.Sleep(time.Second)
				r.putNumberedTiles("slide", tileCount, tileSize)
				requireRefusal()
				r.restartWithClockOffset(0)
				requireRefusal()
				counts, err := owner.Restore(background, simcluster.Bucket, client.Selection{}, asOf)
				if r.Require(err); counts.RestoredCount != tileCount {
					r.Fatalf("RestoredCount is %d, expected %d", counts.RestoredCount, tileCount)
				}
				requireRefusal()
				r.Sleep(2 * period)
				r.Require(putTile())
			})
		})
	}
}

func TestQuotaNeedsLevel3(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{Settings: clustermap.Settings{Level: clustermap.Level2}}, func(r *trial) {
		if err := r.setTileQuota(background, 1); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "upgrade finalize") {
			r.Fatalf("setting a quota returned %v, expected ErrInvalid with the remedy", err)
		}
	})
}
