package simtest

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/kv"
)

// sealedEntries is the encoded index entries of the tiles that are not staged.
type sealedEntries map[tile.RoutingKey]string

// readSealedEntries describes an indexed tile by its page, whose checksum covers its details.
func readSealedEntries(store kv.Reader, shard clustermap.ShardID) (sealedEntries, error) {
	entries := sealedEntries{}
	return entries, tileindex.ReadStore(store, shard, tileindex.AllKeys, func(index *tileindex.Reader) {
		for isValid := index.Seek(""); isValid; isValid = index.Next() {
			if key := index.GetKey(); !key.IsCatalog() && !index.GetEntry().Location.IsStaged() {
				entry := index.GetEntry()
				encoded := entry.Info.Append(entry.Location.Append(nil))
				if entry.IsIndexed() {
					encoded = entry.GetPage().Append(encoded)
				}
				entries[key] = string(encoded)
			}
		}
	})
}

// verifyCheckpoints requires that the capacity disks alone soon give every shard's sealed tiles, and no other.
func (r *trial) verifyCheckpoints() {
	r.T.Helper()
	r.WaitUntilHealthy()
	finder := checkpoint.Finder{Scheduler: r.Main, Transport: r.Network.Attach(r.Main, "finder:1", "")}
	for deadline := r.World.Now() + checkpoint.MaxDelay + convergenceTimeout; ; r.Sleep(checkpoint.BusyDelay) {
		finder.Addresses = nil
		var current *clustermap.Map
		for _, machine := range r.Machines {
			if machine.IsRunning() && machine.Node != nil {
				finder.Addresses, current = append(finder.Addresses, machine.Address), machine.Node.Agent.GetMap()
			}
		}
		var err error
		for index := 0; index < len(current.Shards) && err == nil; index++ {
			err = r.compareCheckpoint(&finder, current, &current.Shards[index])
		}
		if err == nil {
			return
		} else if r.World.Now() > deadline {
			r.Fatalf("after %v: %v", (checkpoint.MaxDelay + convergenceTimeout).Round(time.Second), err)
		}
	}
}

func (r *trial) compareCheckpoint(finder *checkpoint.Finder, current *clustermap.Map, shard *clustermap.Shard) error {
	inventory, err := finder.ListChunks(shard.ID)
	if err != nil {
		return err
	}
	restored := kv.NewMemory().Attach(r.Main)
	batch := restored.NewBatch()
	manifest, err := inventory.FindNewest(shard.Range)
	if manifest != nil {
		err = checkpoint.VisitRecords(manifest.Runs, inventory.ReadPart, func(key, value []byte) error {
			if key = append(codec.GetRecordKey(shard.ID, key[0]), key[1:]...); value == nil {
				batch.Delete(key)
			} else {
				batch.Set(key, value)
			}
			return nil
		})
	}
	if err := errors.Join(err, batch.Commit()); err != nil {
		return err
	}
	var expected sealedEntries
	stored, err := readSealedEntries(restored, shard.ID)
	for _, machine := range r.Machines {
		if machine.Address == current.GetNode(shard.Nodes[0]).Address && err == nil {
			expected, err = readSealedEntries(machine.Store.Attach(r.Main), shard.ID)
		}
	}
	if err == nil && !maps.Equal(stored, expected) {
		err = fmt.Errorf("the checkpoint of shard %d has %d sealed tiles, which differ from the %d of its index", shard.ID, len(stored), len(expected))
	}
	return err
}
