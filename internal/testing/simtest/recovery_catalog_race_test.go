package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// registerStep is the first byte of the requests of a recovery that rebuild the catalog.
const registerStep = 2

// catalogRebuildHook calls a function before each such request that continues a shard's scan, and returns its error.
type catalogRebuildHook struct {
	rpc.Transport
	beforeBatch *func() error
}

func (h catalogRebuildHook) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodReconcile && *h.beforeBatch != nil {
		if request := body[len(body)-1]; request[0] == registerStep && request[1] > 0 {
			if err := (*h.beforeBatch)(); err != nil {
				return nil, err
			}
		}
	}
	return h.Transport.Call(ctx, address, method, timeout, body...)
}

// catalogRebuild has a shard with many directories, which keeps its quorum while that of the catalog loses all SSDs.
type catalogRebuild struct {
	*recoveryScenario
	survivor clustermap.Shard
	// keys is those of the survivor, in routing order.
	keys        []string
	beforeBatch func() error
}

func (r *catalogRebuild) putDirectories(name string, count int) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint(name, index, "/tile"); r.survivor.Range.Contains(tile.NewRoutingKey(simcluster.Bucket, key)) {
			keys = append(keys, key)
		}
	}
	for _, added := range putTilesNamed(r.Cluster, r.client, count, 2, func(index int) string { return keys[index] }) {
		r.allowed[added.Key] = [][]byte{added.Data}
	}
	return keys
}

// runCatalogRebuild calls prepare for the function that precedes each later batch, and requires a complete listing afterwards.
func runCatalogRebuild(t *testing.T, prepare func(r *catalogRebuild) (beforeBatch func() error)) {
	t.Parallel()
	const directoryCount = 2200
	r := &catalogRebuild{}
	options := simcluster.Options{NodeCount: 10, ShardCount: 2, Settings: longRepairDelay, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = directoryCount+600, catalogRebuildHook{config.Transport, &r.beforeBatch}
	}}
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		r.recoveryScenario = &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
		current := r.findNewestMap()
		catalogShard := current.FindShard(tile.NewCatalogKey(simcluster.Bucket, "")).ID
		r.survivor = current.Shards[slices.IndexFunc(current.Shards, func(shard clustermap.Shard) bool { return shard.ID != catalogShard })]
		r.keys = r.putDirectories("directory-", directoryCount)
		slices.SortFunc(r.keys, func(a, b string) int {
			return strings.Compare(string(tile.NewRoutingKey(simcluster.Bucket, a)), string(tile.NewRoutingKey(simcluster.Bucket, b)))
		})
		r.writeCatalogCheckpoint(catalogShard)
		loseSSDs(r.chooseMembers(catalogShard, 5))
		r.beforeBatch = prepare(r)
		r.requireRecovery(true, "its checkpoint")
		r.Sleep(10 * time.Second)
		r.requireListing()
	})
}

// writeCatalogCheckpoint seals tiles in the catalog's shard, so that it writes a checkpoint.
func (r *catalogRebuild) writeCatalogCheckpoint(shard clustermap.ShardID) {
	for index := 0; ; index++ {
		if tiles := r.newTiles(fmt.Sprint("sealed-", index), 300); r.findNewestMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, tiles[0].Key)).ID == shard {
			r.Require(findResultError(r.client.Upload(background, simcluster.Bucket, tiles)))
			r.waitForCheckpoints()
			return
		}
	}
}

func TestSplitOfASurvivingShardDuringARecoveryHidesNoTile(t *testing.T) {
	runCatalogRebuild(t, func(r *catalogRebuild) func() error {
		return func() error {
			r.beforeBatch = nil
			r.putDirectories("added-", 700)
			for deadline := r.World.Now() + 20*time.Second; r.findNewestMap().GetShard(r.survivor.ID).Range == r.survivor.Range; r.Sleep(10 * time.Millisecond) {
				if r.World.Now() > deadline {
					r.Fatalf("shard %d has not split", r.survivor.ID)
				}
			}
			return nil
		}
	})
}

// The directory has a tile at its first put, and is empty while the scan passes it.
func TestPutDuringARecoveryIsListed(t *testing.T) {
	runCatalogRebuild(t, func(r *catalogRebuild) func() error {
		tiles := []client.Tile{{Key: r.keys[1500], Data: []byte("x")}}
		return func() error {
			r.putTiles(tiles)
			r.deleteTile(tiles[0].Key)
			r.beforeBatch = func() error {
				r.beforeBatch = nil
				r.putTiles(tiles)
				return nil
			}
			return nil
		}
	})
}

func TestErrorLateInTheCatalogsRebuildDoesNotEndTheRecovery(t *testing.T) {
	runCatalogRebuild(t, func(r *catalogRebuild) func() error {
		return func() error {
			r.beforeBatch = nil
			r.Sleep(time.Minute)
			return rpc.RemoteError("injected failure of a batch")
		}
	})
}
