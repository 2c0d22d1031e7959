package simtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

// A fast upload of tiny tiles has kept the indexes behind with their compactions for 9 s; see journal/bugs/cluster/tiny-upload-refused.md.
func TestUploadWaitsWhileIndexesCompact(t *testing.T) {
	t.Parallel()
	checkUploadDuringIndexOverload(t, 2*time.Second)
	checkUploadDuringIndexOverload(t, 9*time.Second)
}

func checkUploadDuringIndexOverload(t *testing.T, duration time.Duration) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		setOverloaded := func(isOverloaded bool) {
			for _, machine := range r.Machines {
				machine.Store.SetOverloaded(isOverloaded)
			}
		}
		setOverloaded(true)
		r.Main.Go(func() {
			sched.Sleep(r.Main, duration)
			setOverloaded(false)
		})
		tiles := make([]client.Tile, 1000)
		for index := range tiles {
			tiles[index] = client.Tile{Key: fmt.Sprint("tiny/", index), Data: make([]byte, 200)}
		}
		for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
			if result.Err != nil {
				r.Fatalf("the upload was refused after an overload of %v: %v", duration, result.Err)
			}
		}
	})
}

func TestPutToANewLocalityNamesAnOverloadedCatalog(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		for _, machine := range r.Machines {
			machine.Store.SetOverloaded(true)
		}
		_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: "new/tile", Data: []byte("x")})
		for _, machine := range r.Machines {
			machine.Store.SetOverloaded(false)
		}
		if !errors.Is(err, client.ErrOverloaded) || !strings.Contains(err.Error(), "catalog") {
			r.Fatalf("the put returned %v, expected ErrOverloaded of the catalog", err)
		}
	})
}
