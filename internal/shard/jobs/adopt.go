package jobs

import (
	"cmp"
	"context"
	"crypto/md5"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/checkpoint"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/segment"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// A forced recovery can continue from a log that ends before a compaction. Its index then locates tiles in freed segments,
// and the compaction's stripes are orphans. The leader adopts each orphan that has the key and the MD5 of such a tile.
// A child of a later split reports the stripes that it shares. The state then has them without a live tile, and they are searched too.

const (
	// maxAdoptionFailureCount bounds the attempts of one term, because orphans are kept meanwhile.
	maxAdoptionFailureCount = 5
	// adoptionRetryDelay exceeds the time until the map has a stopped node as down, so that node fails at most two attempts.
	adoptionRetryDelay = 5 * time.Second
	// maxAdoptionEntrySize is below replication.MaxCommandSize. maxMoveOverhead bounds the encoding of a move without its key.
	maxAdoptionEntrySize = 2 << 20
	maxMoveOverhead      = 64
)

// adoptionState is guarded by the runner's lock.
type adoptionState struct {
	isFinished   bool
	failureCount int
}

// isAdoptionPending reports whether the orphans of earlier generations are still to be searched. The segments of a
// checkpoint are kept until a later one, so a shard that was restored from one needs no search. It needs the runner's lock.
func (e *environment) isAdoptionPending(clusterMap *clustermap.Map) bool {
	generation, record := clustermap.GetGeneration(e.term.Number), clusterMap.GetShard(e.term.ID)
	return generation > 0 && !e.adoption.isFinished && (record == nil || record.Recovery.Generation < generation || !record.Recovery.IsFromCheckpoint)
}

// isKeptForAdoption reports whether a segment without a live tile may still be adopted. It needs the runner's lock.
func (e *environment) isKeptForAdoption(id chunkstore.SegmentID, clusterMap *clustermap.Map) bool {
	return id.Shard == e.term.ID && e.isOfEarlierGeneration(id) && !checkpoint.IsPart(id) && e.isAdoptionPending(clusterMap)
}

func (e *environment) isOfEarlierGeneration(id chunkstore.SegmentID) bool {
	return clustermap.GetGeneration(id.Term) < clustermap.GetGeneration(e.term.Number)
}

// scheduleAdoption searches once in each term, when the broken segments are known. The caller holds the runner's lock.
func (j *Set) scheduleAdoption(clusterMap *clustermap.Map) {
	if !j.isAdoptionPending(clusterMap) || !j.runner.canStart(jobAdoption) {
		return
	}
	broken, err := j.collectBrokenSegments(clusterMap)
	if err != nil {
		return
	}
	if len(broken) == 0 {
		j.adoption.isFinished = true
		return
	}
	record := clusterMap.GetShard(j.term.ID)
	if record == nil || record.Recovery.Generation < clustermap.GetGeneration(j.term.Number) ||
		slices.ContainsFunc(clusterMap.Nodes, func(node clustermap.Node) bool { return node.State == clustermap.NodeUp && node.IsRebuilding }) {
		return
	}
	search := func() error {
		if err := j.adoptOrphans(broken, clusterMap); err != nil {
			return err
		}
		return j.copyFromUndoneShards(broken, clusterMap)
	}
	j.runner.start(task{kind: jobAdoption, run: search, finish: func(err error) {
		if err != nil {
			j.adoption.failureCount++
			j.runner.postpone(jobAdoption, adoptionRetryDelay)
		}
		j.adoption.isFinished = err == nil || j.adoption.failureCount >= maxAdoptionFailureCount
	}})
}

func (e *environment) newChunkFinder(clusterMap *clustermap.Map) checkpoint.Finder {
	finder := checkpoint.Finder{Scheduler: e.term.Scheduler, Transport: e.term.Transport}
	for _, node := range clusterMap.Nodes {
		if node.State == clustermap.NodeUp && !node.IsRebuilding {
			finder.Addresses = append(finder.Addresses, node.Address)
		}
	}
	return finder
}

// tilesByMD5 is the tiles in broken segments that no adopted segment has yet.
type tilesByMD5 map[[md5.Size]byte][]*liveTile

func (j *Set) adoptOrphans(broken map[chunkstore.SegmentID]*brokenSegment, clusterMap *clustermap.Map) error {
	finder := j.newChunkFinder(clusterMap)
	inventory, err := finder.ListChunks(j.term.ID)
	if err != nil {
		return err
	}
	ids, known := inventory.ListSegments(), map[chunkstore.SegmentID]state.SegmentRecord{}
	j.runner.lockShared()
	ids = slices.DeleteFunc(ids, func(id chunkstore.SegmentID) bool {
		holder := j.state.FindSegment(id)
		if holder != nil {
			known[id] = holder.SegmentRecord
		}
		return !j.isOfEarlierGeneration(id) || holder != nil && holder.LiveBytes > 0
	})
	j.runner.unlockShared()
	if len(ids) == 0 {
		return nil
	}
	candidates, err := j.listBrokenTiles(broken)
	firstKey, lastKey := candidates.getKeyBounds()
	for ; err == nil && len(ids) > 0 && len(candidates) > 0; ids = ids[1:] {
		if record, isKnown := known[ids[0]]; !isKnown || record.FirstKey <= lastKey && firstKey <= record.LastKey {
			err = j.adoptSegment(inventory, ids[0], candidates, clusterMap)
		}
	}
	return err
}

func (j *Set) listBrokenTiles(broken map[chunkstore.SegmentID]*brokenSegment) (tilesByMD5, error) {
	tiles := tilesByMD5{}
	err := j.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for isValid := index.Seek(tileindex.AllKeys.Start); isValid; isValid = index.Next() {
			if key := index.GetKey(); !key.IsCatalog() {
				if entry := index.GetEntry(); broken[entry.Location.Segment] != nil {
					tiles[entry.Info.MD5] = append(tiles[entry.Info.MD5], newLiveTile(key, entry))
				}
			}
		}
	})
	return tiles, err
}

func (t tilesByMD5) getKeyBounds() (first, last tile.RoutingKey) {
	for _, tiles := range t {
		first, last = min(cmp.Or(first, tiles[0].key), tiles[0].key), max(last, tiles[len(tiles)-1].key)
	}
	return first, last
}

// takeMatch removes and returns a tile that has the key and the content of member, or nil.
func (t tilesByMD5) takeMatch(member *segment.Tile) *liveTile {
	digest := md5.Sum(member.Data)
	tiles := t[digest]
	// Blank tiles share one digest. The index has listed them in key order.
	index, _ := slices.BinarySearchFunc(tiles, member.Key, func(candidate *liveTile, key tile.RoutingKey) int {
		return strings.Compare(string(candidate.key), string(key))
	})
	if index == len(tiles) || tiles[index].size != member.Size || tiles[index].checksum != wire.Checksum(member.Data) ||
		tiles[index].key != member.Key && (!member.IsKeyPartial || !strings.HasPrefix(string(tiles[index].key), string(member.Key))) {
		return nil
	}
	match := tiles[index]
	if t[digest] = slices.Delete(tiles, index, index+1); len(t[digest]) == 0 {
		delete(t, digest)
	}
	match.targetOffset = member.Offset
	return match
}

// adoptSegment relocates the candidates that the segment id has into it.
func (j *Set) adoptSegment(inventory *checkpoint.Inventory, id chunkstore.SegmentID, candidates tilesByMD5, clusterMap *clustermap.Map) error {
	if err := j.term.Replica.ConfirmLeadership(j.term.Number).Wait(); err != nil {
		return err
	}
	chunks, err := inventory.ReadChunks(id)
	layout, members := segment.RebuildLayout(id, chunks)
	if layout == nil {
		return err
	}
	adopted := &WrittenStripe{record: state.SegmentRecord{Layout: inventory.LocateChunks(layout)}}
	for index := range members {
		if match := candidates.takeMatch(&members[index]); match != nil {
			adopted.tiles = append(adopted.tiles, match)
			members[index].Key, members[index].IsKeyPartial = match.key, false
		}
	}
	if len(adopted.tiles) == 0 || !assignMissingChunks(adopted.record.Layout, clusterMap) {
		return nil
	}
	setKeyBounds(&adopted.record, members)
	// An open write keeps the segment from being compacted or freed between two slices of the moves.
	j.runner.lock()
	j.locks.openWrites[id.WriteID] = clusterMap
	j.runner.unlock()
	defer j.runner.closeWrite(id.WriteID)
	// A later search skips a segment with a live tile, so the moves are in one entry if they fit.
	longest := slices.MaxFunc(adopted.tiles, func(a, b *liveTile) int { return len(a.key) - len(b.key) })
	return j.RunWithAdoptionLock(func() error {
		j.runner.lockShared()
		adopted.isRecorded = j.state.FindSegment(id) != nil
		j.runner.unlockShared()
		_, err := j.relocator.commitMoves(adopted, device.CauseRepair, maxAdoptionEntrySize/(len(longest.key)+maxMoveOverhead))
		return err
	})
}

// RunWithAdoptionLock serializes the commits that can add an existing stripe to the state. A relocation that added it
// again would drop the references of other shards.
func (j *Set) RunWithAdoptionLock(commit func() error) error {
	if !j.adoptionLock.Acquire(context.Background(), 1, splitCallTimeout) {
		return protocol.NewError(protocol.StatusUnavailable, "shard %d is still committing the adoption of another segment", j.term.ID)
	}
	defer j.adoptionLock.Release(1)
	return commit()
}

// setKeyBounds sets the keys by which a purge finds the segment from the whole keys of members, of which there is at least one.
// If they would claim one locality, and a partial key may be of another, LastKey gets the greatest locality hash.
func setKeyBounds(record *state.SegmentRecord, members []segment.Tile) {
	for _, member := range members {
		if !member.IsKeyPartial {
			record.FirstKey, record.LastKey = min(cmp.Or(record.FirstKey, member.Key), member.Key), max(record.LastKey, member.Key)
		}
	}
	locality := record.FirstKey.GetLocality()
	if locality == record.LastKey.GetLocality() &&
		slices.ContainsFunc(members, func(member segment.Tile) bool { return !strings.HasPrefix(string(member.Key), string(locality)) }) {
		const maxLocalityHash = "\xff\xff\xff\xff\xff\xff\xff\xff"
		record.LastKey = maxLocalityHash + record.LastKey[len(maxLocalityHash):]
	}
}

// assignMissingChunks gives each chunk without a node one that has no other chunk of layout, so that it is repaired like any
// missing chunk. It returns false if the map has too few nodes.
func assignMissingChunks(layout *segment.Layout, clusterMap *clustermap.Map) bool {
	for position := range layout.Chunks {
		if layout.Chunks[position].Node != 0 {
			continue
		}
		index := slices.IndexFunc(clusterMap.Nodes, func(node clustermap.Node) bool {
			return !slices.ContainsFunc(layout.Chunks, func(chunk segment.Chunk) bool { return chunk.Node == node.ID })
		})
		if index < 0 {
			return false
		}
		layout.Chunks[position].Node = clusterMap.Nodes[index].ID
	}
	return true
}
