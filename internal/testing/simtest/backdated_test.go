package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

func (r *trial) requireModifiedAt(key string, expected time.Time) {
	info, err := r.observer.client.Head(background, simcluster.Bucket, key)
	if r.Require(err); !info.ModifiedAt.Equal(expected) {
		r.Fatalf("%s was modified at %v, expected %v", key, info.ModifiedAt, expected)
	}
}

func TestBackdatedPutsKeepTheirTime(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 2}, func(r *trial) {
		owner, past := r.observer.client, time.UnixMilli(1234567)
		tiles := make([]client.Tile, 64)
		for index := range tiles {
			tiles[index] = client.Tile{Key: fmt.Sprint("sealed/", index), Data: r.newObjectContent(8 << 10), ModifiedAt: past.Add(time.Duration(index) * time.Second)}
		}
		for index, result := range owner.Upload(background, simcluster.Bucket, tiles) {
			if r.Require(result.Err); !result.Info.ModifiedAt.Equal(tiles[index].ModifiedAt) {
				r.Fatalf("the result of %s has the time %v", result.Info.Key, result.Info.ModifiedAt)
			}
		}
		for key, size := range map[string]int{"small": 1, "large": owner.GetMaxTileSize() + 1} {
			_, err := owner.PutObject(background, simcluster.Bucket, client.Object{Key: key, Content: bytes.NewReader(make([]byte, size)), ModifiedAt: past})
			r.Require(err)
		}
		// A time in the future would exempt the tile from lifecycle rules.
		future, err := owner.Put(background, simcluster.Bucket, client.Tile{Key: "future", ModifiedAt: r.Main.WallTime().Add(day)})
		if r.Require(err); future.ModifiedAt.Sub(r.Main.WallTime()).Abs() > time.Minute {
			r.Fatalf("a time in the future was stored as %v", future.ModifiedAt)
		}
		if _, err := owner.Put(background, simcluster.Bucket, client.Tile{Key: "early", ModifiedAt: time.UnixMilli(-1)}); !errors.Is(err, client.ErrInvalid) {
			r.Fatalf("a time before 1970 has the error %v", err)
		}
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		for _, each := range append(tiles, client.Tile{Key: "small", ModifiedAt: past}, client.Tile{Key: "large", ModifiedAt: past}) {
			r.requireModifiedAt(each.Key, each.ModifiedAt)
		}
		r.requireModifiedAt("future", future.ModifiedAt)
	})
}

func TestBackdatingNeedsTheVerbAdmin(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		backdated := client.Tile{Key: "tile", ModifiedAt: time.UnixMilli(1)}
		credential := clustermap.Credential{SecretKey: "secret-of-the-writer", Verbs: []clustermap.Verb{clustermap.VerbWrite, clustermap.VerbDelete}}
		_, err := r.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: "WRITER", Credential: credential})
		r.Require(err)
		r.Sleep(2 * time.Second)
		writer, err := client.DialTransport(background, r.Main, r.Network.Attach(r.Main, "writer:1", "WRITER"), client.Config{Addresses: r.GetAddresses()})
		r.Require(err)
		if _, err := writer.Put(background, simcluster.Bucket, backdated); !errors.Is(err, client.ErrDenied) {
			r.Fatalf("the error without the verb admin is %v", err)
		}
		_, err = writer.Put(background, simcluster.Bucket, client.Tile{Key: "tile", Condition: client.Condition{IfAbsent: true}})
		r.Require(err)
	})
}

// The expirer has learned that the shard has no old tile before the backdated one arrives.
func TestBackdatedTileExpiresWithinTheReclaimTime(t *testing.T) {
	t.Parallel()
	const reclaimTime = time.Minute
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		owner := r.observer.client
		_, err := owner.Put(background, simcluster.Bucket, client.Tile{Key: "slide/new"})
		r.Require(err)
		r.Require(owner.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Hour}}))
		r.Sleep(10 * time.Second)
		_, err = owner.Put(background, simcluster.Bucket, client.Tile{Key: "slide/old", ModifiedAt: r.Main.WallTime().Add(-2 * time.Hour)})
		r.Require(err)
		r.Sleep(reclaimTime)
		page, err := owner.List(background, simcluster.Bucket, client.ListOptions{Prefix: "slide/"})
		if r.Require(err); len(page.Tiles) != 1 || page.Tiles[0].Key != "slide/new" {
			r.Fatalf("the tiles are %v, expected only slide/new", page.Tiles)
		}
	})
}
