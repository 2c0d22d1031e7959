package simtest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/simcluster"
)

// storedItem is a segment with live tiles, a staged payload, or the quorum of a group.
type storedItem struct {
	name  string
	parts []storedPart
}

// storedPart is a chunk, a part of a payload, or a replica. Its item needs requiredCount parts with distinct tags.
type storedPart struct {
	node          clustermap.NodeID
	tag           uint8
	requiredCount int
}

// machineContents is what a serving machine stores.
type machineContents struct {
	id     clustermap.NodeID
	host   *replication.Host
	store  kv.Store
	chunks map[chunkstore.ChunkID]bool
	// With hasLatentDamage, the machine counts as holding every part that it could hold.
	hasLatentDamage bool
}

// instantScheduler never blocks, so that reading a copy of a disk takes no simulated time.
type instantScheduler struct{ sched.Real }

func (s instantScheduler) NewSignal() sched.Signal                { return s }
func (instantScheduler) Notify()                                  {}
func (instantScheduler) Wait(context.Context, time.Duration) bool { return false }

func (r *trial) findNewestMap() *clustermap.Map {
	newest := &clustermap.Map{}
	for _, machine := range r.Machines {
		if machine.Node != nil && machine.Node.Agent.GetMap().Version > newest.Version {
			newest = machine.Node.Agent.GetMap()
		}
	}
	return newest
}

// listStoredItems reads the disks of the serving machines at one instant, and uses no leader's view of them.
func (r *trial) listStoredItems(shards []clustermap.Shard) []storedItem {
	var machines []machineContents
	for _, machine := range r.Machines {
		if machine.IsRunning() && machine.Node != nil {
			machines = append(machines, r.readContents(machine))
			// A node whose index fails runs until its own next read or write.
			if err := machine.Node.Shards.VerifySegments(); !errors.Is(err, errInjected) {
				r.Require(err)
			}
		}
	}
	items := []storedItem{r.findReplicas(machines, clustermap.ControlShard)}
	for _, group := range shards {
		items = append(items, r.findReplicas(machines, group.ID))
		view := r.loadNewestState(machines, group)
		for _, payload := range view.ListPayloads() {
			items = append(items, findPayloadParts(machines, group.ID, payload.Ref))
		}
		segments, err := view.GetSegments().SelectAll((*state.Segment).IsReferenced)
		r.Require(errors.Join(err, view.GetSegments().Verify()))
		for _, referenced := range segments {
			items = append(items, findSegmentChunks(machines, group.ID, referenced.Layout))
		}
	}
	return items
}

func (r *trial) readContents(machine *simcluster.Machine) machineContents {
	contents := machineContents{
		id: machine.Node.Identity.NodeID, host: machine.Node.Host, store: machine.Store.Clone().Attach(instantScheduler{}),
		chunks: map[chunkstore.ChunkID]bool{}, hasLatentDamage: r.getState(machine).hasLatentDamage,
	}
	for _, disk := range machine.AttachedDisks {
		chunks := scanDisk(disk)
		for _, chunk := range chunks {
			contents.chunks[chunk.ID] = true
		}
	}
	return contents
}

// scanDisk returns nil for a capacity disk without a file or a label.
func scanDisk(disk *device.MemoryDisk) (chunks []chunkstore.FoundChunk) {
	if file, err := disk.Clone().Attach(instantScheduler{}).Open(simcluster.CapacityFileName); err == nil {
		_, chunks, _ = chunkstore.ListChunks(file)
	}
	return chunks
}

// loadNewestState returns the state of the replica of group that has applied the most entries.
func (r *trial) loadNewestState(machines []machineContents, group clustermap.Shard) state.View {
	newestStore, newestIndex := kv.NewMemory().Attach(instantScheduler{}), uint64(0)
	for _, machine := range machines {
		index, err := replication.ReadAppliedIndex(machine.store, group.ID)
		if r.Require(err); index > newestIndex {
			newestStore, newestIndex = machine.store, index
		}
	}
	loaded := state.NewMachine(instantScheduler{}, newestStore, group)
	r.Require(getError(loaded.Load(newestIndex)))
	return loaded.GetView()
}

func (r *trial) findReplicas(machines []machineContents, id clustermap.ShardID) storedItem {
	item := storedItem{name: fmt.Sprint("the quorum of group ", id)}
	for _, machine := range machines {
		hasReplica, err := replication.HasReplica(machine.store, id)
		if r.Require(err); hasReplica || machine.hasLatentDamage {
			item.parts = append(item.parts, storedPart{machine.id, uint8(machine.id), clustermap.QuorumSize})
		}
	}
	return item
}

func findPayloadParts(machines []machineContents, id clustermap.ShardID, reference replication.PayloadRef) storedItem {
	item := storedItem{name: fmt.Sprintf("payload %d of shard %d", reference.Index, id)}
	for _, machine := range machines {
		if tag, dataCount := machine.host.FindPart(id, reference); machine.hasLatentDamage {
			item.parts = append(item.parts, storedPart{machine.id, tag, 1})
		} else if dataCount > 0 {
			item.parts = append(item.parts, storedPart{machine.id, tag, dataCount})
		}
	}
	return item
}

func findSegmentChunks(machines []machineContents, id clustermap.ShardID, layout *segment.Layout) storedItem {
	item := storedItem{name: fmt.Sprintf("segment %v in shard %d with the chunks %v", layout.ID, id, layout.Chunks)}
	for position, chunk := range layout.Chunks {
		for _, machine := range machines {
			if machine.id == chunk.Node && (machine.chunks[layout.GetChunkID(position)] || machine.hasLatentDamage) {
				item.parts = append(item.parts, storedPart{machine.id, uint8(position), layout.DataCount})
			}
		}
	}
	return item
}
