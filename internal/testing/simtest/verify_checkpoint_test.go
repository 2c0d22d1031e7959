package simtest

import (
	"fmt"
	"maps"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
)

// sealedEntries is the encoded index entries of the tiles that are not staged.
type sealedEntries map[tile.RoutingKey]string

func (e sealedEntries) setEntry(record tileindex.Record) {
	delete(e, record.Key)
	if record.Exists && !record.Key.IsCatalog() && !record.Entry.Location.IsStaged() {
		e[record.Key] = string(record.Entry.Info.Append(record.Entry.Location.Append(nil)))
	}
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
	stored, expected := sealedEntries{}, sealedEntries{}
	manifest, err := inventory.FindNewest(shard.Range)
	if manifest != nil {
		err = checkpoint.VisitRecords(manifest.Runs, inventory.ReadPart, func(key, value []byte) error {
			if found := (tileindex.StoredRecord{Key: key, Value: value}); found.IsEntry() {
				record, err := found.Decode()
				stored.setEntry(record)
				return err
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	for _, machine := range r.Machines {
		if machine.Address == current.GetNode(shard.Nodes[0]).Address {
			err = tileindex.New(machine.Store.Attach(r.Main), shard.ID).Read(tileindex.AllKeys, func(index *tileindex.Reader) {
				for isValid := index.Seek(""); isValid; isValid = index.Next() {
					if key := index.GetKey(); !key.IsCatalog() {
						expected.setEntry(tileindex.Record{Key: key, Exists: true, Entry: index.GetEntry()})
					}
				}
			})
		}
	}
	if err == nil && !maps.Equal(stored, expected) {
		err = fmt.Errorf("the checkpoint of shard %d has %d sealed tiles, which differ from the %d of its index", shard.ID, len(stored), len(expected))
	}
	return err
}
