package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

const (
	callTimeout     = 30 * time.Second
	callConcurrency = 32
	// scanTimeout bounds the wait for a node that is still reading its chunk headers.
	scanTimeout, scanPollInterval = time.Hour, 250 * time.Millisecond
)

// ChunkSource is the capacity disks of one node.
type ChunkSource interface {
	ListShard(shard clustermap.ShardID) chunkstore.Listing
	ReadWhole(id chunkstore.ChunkID) ([]byte, error)
}

// Serve adds the handlers.
func Serve(server rpc.Server, getSource func() ChunkSource) {
	rpc.HandleJSON(server, rpc.MethodListChunks, func(_ string, shard clustermap.ShardID) (chunkstore.Listing, error) {
		return getSource().ListShard(shard), nil
	})
	server.Handle(rpc.MethodReadUnlocatedChunk, func(request rpc.Request) ([][]byte, error) {
		data, err := getSource().ReadWhole(chunkstore.ReadChunkID(wire.NewReader(request.Body)))
		return [][]byte{data}, err
	})
}

// Finder searches the capacity disks of running nodes.
type Finder struct {
	Scheduler sched.Scheduler
	Transport rpc.Transport
	Addresses []string
	// ClusterID, unless empty, excludes the disks of other clusters.
	ClusterID string
}

type chunkCopy struct {
	id      chunkstore.ChunkID
	node    clustermap.NodeID
	address string
}

// Inventory is the chunks of one shard that the nodes have.
type Inventory struct {
	// Listings has the answer of each of Addresses, without its chunks.
	Addresses []string
	Listings  []chunkstore.Listing
	transport rpc.Transport
	scheduler sched.Scheduler
	copies    map[chunkstore.SegmentID][]chunkCopy
	parts     map[PartID]chunkstore.SegmentID
}

// ListChunks waits for the nodes that are still reading their disks. It fails unless all nodes answer.
func (f *Finder) ListChunks(shard clustermap.ShardID) (*Inventory, error) {
	inventory := &Inventory{
		Addresses: f.Addresses, Listings: make([]chunkstore.Listing, len(f.Addresses)), transport: f.Transport, scheduler: f.Scheduler,
		copies: map[chunkstore.SegmentID][]chunkCopy{}, parts: map[PartID]chunkstore.SegmentID{},
	}
	failures := make([]error, len(f.Addresses))
	sched.RunLimited(f.Scheduler, len(f.Addresses), callConcurrency, func(index int) {
		inventory.Listings[index], failures[index] = f.listNode(f.Addresses[index], shard)
	})
	for index := range inventory.Listings {
		listing := &inventory.Listings[index]
		if f.ClusterID != "" && listing.ClusterID != f.ClusterID {
			*listing = chunkstore.Listing{HasFailedDisk: listing.HasFailedDisk}
		}
		for reader := wire.NewReader(listing.EncodedIDs); reader.Len() > 0; {
			id := chunkstore.ReadChunkID(reader)
			inventory.copies[id.Segment] = append(inventory.copies[id.Segment], chunkCopy{id: id, node: listing.NodeID, address: f.Addresses[index]})
			if IsPart(id.Segment) {
				inventory.parts[GetPartID(id.Segment)] = id.Segment
			}
		}
		listing.EncodedIDs = nil
	}
	return inventory, errors.Join(failures...)
}

func (f *Finder) listNode(address string, shard clustermap.ShardID) (chunkstore.Listing, error) {
	for deadline := f.Scheduler.Now() + scanTimeout; ; sched.Sleep(f.Scheduler, scanPollInterval) {
		listing, err := rpc.CallJSON[chunkstore.Listing](context.Background(), f.Transport, address, rpc.MethodListChunks, callTimeout, shard)
		switch {
		case err != nil:
			return listing, fmt.Errorf("list the chunks of %s: %w", address, err)
		case !listing.IsScanning:
			return listing, nil
		case f.Scheduler.Now() > deadline:
			return listing, fmt.Errorf("%s is still reading the chunk headers of its capacity disks; run the command again", address)
		}
	}
}

// GetLastSegmentTerm returns the latest term in which the shard has created a segment of tiles, or 0 if the disks have none.
func (v *Inventory) GetLastSegmentTerm() (term uint64) {
	for id := range v.copies {
		if !IsPart(id) {
			term = max(term, id.Term)
		}
	}
	return term
}

// GetMinNodeCount returns the number of nodes that the cluster has had at least, since a stripe has one chunk on each of its nodes.
func (v *Inventory) GetMinNodeCount() (count int) {
	for _, copies := range v.copies {
		for _, stored := range copies {
			count = max(count, int(stored.id.Position)+1)
		}
	}
	return count
}

// GetGeneration returns the highest generation that has written a chunk of any shard.
func (v *Inventory) GetGeneration() (generation clustermap.Generation) {
	for _, listing := range v.Listings {
		generation = max(generation, listing.Generation)
	}
	return generation
}

func (v *Inventory) hasEnoughChunks(part PartID) bool {
	id, isFound := v.parts[part]
	positions := map[uint8]bool{}
	for _, stored := range v.copies[id] {
		positions[stored.id.Position] = true
	}
	return isFound && len(positions) >= getGeometry(id).DataCount
}

// errTooFewChunks is final for a part, whereas a failed call may succeed the next time.
var errTooFewChunks = errors.New("too few intact chunks")

// ReadPart is a PartReader.
func (v *Inventory) ReadPart(part PartID) ([]byte, error) {
	if !v.hasEnoughChunks(part) {
		return nil, fmt.Errorf("checkpoint part %v has %w", part, errTooFewChunks)
	}
	geometry := getGeometry(v.parts[part])
	chunks, readCount := make([][]byte, geometry.GetWidth()), 0
	var mutex sync.Mutex
	var callErr error
	for rest := v.copies[v.parts[part]]; len(rest) > 0 && readCount < geometry.DataCount; {
		batch := rest[:min(geometry.DataCount-readCount, len(rest))]
		rest = rest[len(batch):]
		sched.RunParallel(v.scheduler, len(batch), func(index int) {
			data, err := v.transport.Call(context.Background(), batch[index].address, rpc.MethodReadUnlocatedChunk, callTimeout, batch[index].id.Append(nil))
			mutex.Lock()
			defer mutex.Unlock()
			if position := int(batch[index].id.Position); err == nil && position < len(chunks) && chunks[position] == nil {
				chunks[position] = data
				readCount++
			} else if _, isAnswer := errors.AsType[rpc.RemoteError](err); err != nil && !isAnswer {
				callErr = err
			}
		})
	}
	if readCount < geometry.DataCount {
		if callErr == nil {
			callErr = errTooFewChunks
		}
		return nil, fmt.Errorf("read checkpoint part %v: %w", part, callErr)
	}
	return decodePart(geometry, chunks)
}

func decodePart(geometry segment.Geometry, chunks [][]byte) ([]byte, error) {
	positions := make([]int, geometry.DataCount)
	for position := range positions {
		positions[position] = position
	}
	if err := geometry.Decode(chunks, positions...); err != nil {
		return nil, err
	}
	return slices.Concat(chunks[:geometry.DataCount]...), nil
}

// ReadManifest returns the manifest in a head.
func (v *Inventory) ReadManifest(head PartID) (*Manifest, error) {
	part, err := v.ReadPart(head)
	if err != nil {
		return nil, err
	}
	manifest, _, err := parsePart(head, part)
	if err == nil && !manifest.HasRuns() {
		err = fmt.Errorf("checkpoint part %v has no manifest", head)
	}
	return manifest, err
}

// FindNewest returns the newest checkpoint that covers keys and has enough chunks of every part, or nil. A head
// counts even if its writer never committed it, since it describes committed entries.
func (v *Inventory) FindNewest(keys tile.Range) (*Manifest, error) {
	var narrow *Manifest
	for _, head := range slices.Backward(slices.SortedFunc(maps.Keys(v.parts), PartID.Compare)) {
		// Within a generation, a shard's range narrows only once other checkpoints have the rest.
		if !isHead(v.parts[head]) || narrow.IsOfGeneration(head.Term) {
			continue
		}
		manifest, err := v.ReadManifest(head)
		switch {
		case errors.Is(err, errTooFewChunks):
		case err != nil:
			return nil, err
		case !manifest.Covers(keys):
			narrow = manifest
		case !slices.ContainsFunc(slices.Collect(manifest.VisitParts), func(part PartID) bool { return !v.hasEnoughChunks(part) }):
			return manifest, nil
		}
	}
	return nil, nil
}

// MapKeys is a range that every checkpoint of MapShard covers.
var MapKeys = tile.Range{End: "\x00"}

// ReadMap returns the newest cluster map in an inventory of MapShard, and when it was current. content is nil if there is none.
func (v *Inventory) ReadMap(secrets []string) (content []byte, exportedAt time.Time, err error) {
	manifest, err := v.FindNewest(MapKeys)
	if manifest == nil {
		return nil, exportedAt, err
	}
	encrypted, err := manifest.ReadEncryptedMap(v.ReadPart)
	if err == nil {
		content, err = DecryptMap(secrets, encrypted)
	}
	return content, time.UnixMilli(manifest.MapTime).UTC().Truncate(time.Second), err
}

// LocateChunks returns layout with the current locations of the chunks that have been repaired or moved since.
func (v *Inventory) LocateChunks(layout *segment.Layout) *segment.Layout {
	located := *layout
	located.Chunks = slices.Clone(layout.Chunks)
	isPresent := make([]bool, len(layout.Chunks))
	for _, stored := range v.copies[layout.ID] {
		position := int(stored.id.Position)
		if position >= len(isPresent) {
			continue
		}
		chunk := &located.Chunks[position]
		// Of several copies, the latest write is the one that a lost layout refers to.
		if !isPresent[position] || isLaterWrite(stored.id.Write, chunk.Write) {
			chunk.Node, chunk.Write, isPresent[position] = stored.node, stored.id.Write, true
		}
	}
	return &located
}

func isLaterWrite(write, other chunkstore.WriteID) bool {
	return write.Term > other.Term || write.Term == other.Term && write.Sequence > other.Sequence
}
