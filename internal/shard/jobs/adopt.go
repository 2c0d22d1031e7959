package jobs

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// Version 2.1 and earlier can free a compacted segment without a checkpoint. Until the shard's next checkpoint, a
// forced recovery can continue from a log that ends before that compaction. Its index then locates tiles in freed
// segments, and the compaction's stripes are orphans.
// The leader adopts each orphan that has the key and the MD5 of such a tile.
// A child of a later split reports the stripes that it shares. The state then has them without a live tile, and they are searched too.
// So is a stripe of which the log has only the first moves.

const (
	// maxAdoptionFailureCount is the number of failures after which a purge no longer waits, and attempts are slowAdoptionRetryDelay apart.
	maxAdoptionFailureCount = 5
	// adoptionRetryDelay exceeds the time until the map has a stopped node as down, so that node fails at most two attempts.
	adoptionRetryDelay     = 5 * time.Second
	slowAdoptionRetryDelay = 20 * time.Second
	// maxAdoptionEntrySize is below replication.MaxCommandSize. maxMoveOverhead bounds the encoding of a move without its key.
	maxAdoptionEntrySize = 2 << 20
	maxMoveOverhead      = 64
)

// adoptionState is guarded by the runner's lock.
type adoptionState struct {
	term *leadership.Term
	// areOrphansSearched means that adoptOrphans has succeeded, and isFinished that copyFromUndoneShards has too.
	areOrphansSearched, isFinished bool
	failureCount                   int
	lastError                      error
}

// checkAdoptionFinished returns an error, with the cause of the last failure, while it is pending. It needs the runner's lock.
func (e *environment) checkAdoptionFinished(clusterMap *clustermap.Map) error {
	if !e.adoption.isPending(clusterMap) {
		return nil
	}
	var cause string
	if e.adoption.lastError != nil {
		cause = "; its last attempt failed: " + e.adoption.lastError.Error()
	}
	return protocol.NewError(protocol.StatusUnavailable, "shard %d is still searching for the tiles that were moved before its recovery%s", e.term.ID, cause)
}

// waitForAdoption returns an error once the search has failed maxAdoptionFailureCount times.
func (e *environment) waitForAdoption() (searchErr error) {
	err := e.runner.waitUntil(func() bool {
		searchErr = e.checkAdoptionFinished(e.term.Maps.GetMap())
		return searchErr == nil || e.adoption.failureCount >= maxAdoptionFailureCount
	})
	return cmp.Or(err, searchErr)
}

// isPending reports whether the orphans of earlier generations are still to be searched. A checkpoint names freed
// segments only if it was written during an unfinished search, so at level 3 a restore from one needs none.
func (a *adoptionState) isPending(clusterMap *clustermap.Map) bool {
	generation, record := clustermap.GetGeneration(a.term.Number), clusterMap.GetShard(a.term.ID)
	if generation == 0 || a.isFinished {
		return false
	}
	isRestored := record != nil && record.Recovery.Generation >= generation && record.Recovery.IsFromCheckpoint
	return !isRestored || !clusterMap.HasLevel(clustermap.Level3)
}

func isOfEarlierGeneration(id chunkstore.SegmentID, term *leadership.Term) bool {
	return clustermap.GetGeneration(id.Term) < clustermap.GetGeneration(term.Number)
}

// scheduleAdoption searches in each term until it succeeds, once the broken segments are known. The caller holds the runner's lock.
func (j *Set) scheduleAdoption(clusterMap *clustermap.Map) {
	if !j.adoption.isPending(clusterMap) || !j.runner.canStart(jobAdoption) {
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
	areOrphansSearched := j.adoption.areOrphansSearched
	search := func() error {
		// Searched orphans are being freed, so a later attempt must not adopt one.
		if !areOrphansSearched {
			if err := j.adoptOrphans(broken, clusterMap); err != nil {
				return err
			}
			areOrphansSearched = true
		}
		return j.copyFromUndoneShards(broken, clusterMap)
	}
	j.runner.start(task{kind: jobAdoption, run: search, finish: func(err error) {
		j.adoption.areOrphansSearched, j.adoption.isFinished, j.adoption.lastError = areOrphansSearched, err == nil, err
		if err == nil {
			return
		}
		delay := adoptionRetryDelay
		if j.adoption.failureCount++; j.adoption.failureCount >= maxAdoptionFailureCount {
			delay = slowAdoptionRetryDelay
		}
		j.runner.postpone(jobAdoption, delay)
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
	listed, known := inventory.ListSegments(), map[chunkstore.SegmentID]state.Segment{}
	var ids []chunkstore.SegmentID
	err = j.VisitSegments(listed, func(index int, holder *state.Segment) {
		id := listed[index]
		if !isOfEarlierGeneration(id, j.term) || broken[id] != nil || holder != nil && holder.LiveBytes >= holder.Layout.TileBytes {
			return
		}
		if ids = append(ids, id); holder != nil {
			known[id] = *holder
		}
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	candidates, err := j.listBrokenTiles(broken)
	candidateKeys := candidates.listKeys()
	for ; err == nil && len(ids) > 0 && len(candidates) > 0; ids = ids[1:] {
		if holder, isKnown := known[ids[0]]; !isKnown {
			err = j.adoptSegment(inventory, ids[0], tileindex.AllKeys, candidates, clusterMap)
		} else if j.mayHaveAnyKey(&holder, candidateKeys) {
			err = j.adoptSegment(inventory, ids[0], tile.Range{Start: holder.FirstKey, End: holder.LastKey + "\x00"}, candidates, clusterMap)
		}
	}
	return err
}

// mayHaveAnyKey reports whether a member of holder may have one of the sorted keys. It reads at most the directory.
func (j *Set) mayHaveAnyKey(holder *state.Segment, keys []tile.RoutingKey) bool {
	first, _ := slices.BinarySearch(keys, holder.FirstKey)
	end, _ := slices.BinarySearch(keys, holder.LastKey+"\x00")
	if first >= end {
		return false
	}
	if holder.LiveBytes == 0 {
		return true
	}
	keys = keys[first:end]
	directory, err := j.term.Stripes.ReadDirectory(holder.Layout, device.CauseRepair)
	return err != nil || slices.ContainsFunc(directory, func(member segment.Tile) bool {
		index, _ := slices.BinarySearch(keys, member.Key)
		return index < len(keys) && matchesMemberKey(keys[index], &member)
	})
}

func matchesMemberKey(key tile.RoutingKey, member *segment.Tile) bool {
	return key == member.Key || member.IsKeyPartial && strings.HasPrefix(string(key), string(member.Key))
}

func (j *Set) listBrokenTiles(broken map[chunkstore.SegmentID]*brokenSegment) (tilesByMD5, error) {
	var keys []tile.RoutingKey
	err := j.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for isValid := index.Seek(tileindex.AllKeys.Start); isValid; isValid = index.Next() {
			if key := index.GetKey(); !key.IsCatalog() {
				if entry := index.GetEntry(); broken[entry.Location.Segment] != nil {
					keys = append(keys, key)
				}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	// No block is added while the adoption is pending. A tile without its details can match nothing.
	defer j.Details.PinKeys(keys)()
	records, err := j.Details.Expand(keys, details.Access{Cause: device.CauseRepair})
	tiles := tilesByMD5{}
	for _, record := range records {
		if entry := &record.Entry; entry.IsIndexed() && !hasLostDetails(entry, broken) {
			return nil, err
		} else if !entry.IsIndexed() && broken[entry.Location.Segment] != nil {
			tiles[entry.Info.MD5] = append(tiles[entry.Info.MD5], newLiveTile(record.Key, *entry))
		}
	}
	if errors.Is(err, details.ErrUnreadable) {
		err = nil
	}
	return tiles, err
}

// listKeys returns the keys in ascending order.
func (t tilesByMD5) listKeys() (keys []tile.RoutingKey) {
	for _, tiles := range t {
		for _, candidate := range tiles {
			keys = append(keys, candidate.key)
		}
	}
	slices.Sort(keys)
	return keys
}

// takeMatch removes and returns a tile in keys that has the key and the content of member, or nil.
func (t tilesByMD5) takeMatch(member *segment.Tile, keys tile.Range) *liveTile {
	digest := md5.Sum(member.Data)
	tiles := t[digest]
	// Blank tiles share one digest. The index has listed them in key order.
	index, _ := slices.BinarySearchFunc(tiles, max(member.Key, keys.Start), func(candidate *liveTile, key tile.RoutingKey) int {
		return strings.Compare(string(candidate.key), string(key))
	})
	if index == len(tiles) || tiles[index].size != len(member.Data) || tiles[index].checksum != wire.Checksum(member.Data) ||
		!matchesMemberKey(tiles[index].key, member) || !keys.Contains(tiles[index].key) {
		return nil
	}
	match := tiles[index]
	if t[digest] = slices.Delete(tiles, index, index+1); len(t[digest]) == 0 {
		delete(t, digest)
	}
	match.targetOffset = member.Offset
	return match
}

// adoptSegment relocates the candidates in keys that the segment id has into it.
func (j *Set) adoptSegment(inventory *checkpoint.Inventory, id chunkstore.SegmentID, keys tile.Range, candidates tilesByMD5, clusterMap *clustermap.Map) error {
	if err := j.term.Replica.ConfirmLeadership(j.term.Number).Wait(); err != nil {
		return err
	}
	chunks, err := inventory.ReadChunks(id)
	layout, members := rebuildSegment(id, chunks)
	if layout == nil {
		return err
	}
	// The partial key of a live member can match another tile with equal content, which must not share its offset.
	isLiveOffset := map[int]bool{}
	if err := j.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for _, live := range findLiveMembers(index, id, members) {
			isLiveOffset[live.source.Offset] = true
		}
	}); err != nil {
		return err
	}
	adopted := &WrittenStripe{record: state.SegmentRecord{Layout: inventory.LocateChunks(layout)}}
	for index := range members {
		if isLiveOffset[members[index].Offset] {
			continue
		}
		if match := candidates.takeMatch(&members[index], keys); match != nil {
			adoptTrailer(match, &members[index], id)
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
	// The moves are in one entry if they fit, so that a later term need not read the stripe again.
	longest := slices.MaxFunc(adopted.tiles, func(a, b *liveTile) int { return len(a.key) - len(b.key) })
	return j.runWithAdoptionLock(func() error {
		j.runner.lockShared()
		holder, err := j.state.FindSegment(id)
		j.runner.unlockShared()
		if err != nil {
			return err
		}
		adopted.isRecorded = holder != nil
		_, err = j.relocator.commitMoves(adopted, device.CauseRepair, maxAdoptionEntrySize/(len(longest.key)+maxMoveOverhead))
		return err
	})
}

// runWithAdoptionLock serializes the commits that can add an existing stripe to the state. A relocation that added it
// again would drop the references of other shards.
func (j *Set) runWithAdoptionLock(commit func() error) error {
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
