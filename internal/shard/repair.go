package shard

import (
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
)

const (
	// maxRepairJobs limits the repair jobs of one shard at a time.
	maxRepairJobs = 2
	// repairBatchCount bounds the segments of one repair job. Their order is reconsidered after it.
	repairBatchCount = 4
	// surveyBatchCount bounds the chunks that one survey asks a node about.
	surveyBatchCount = 8192
)

// repairState is what a leader knows about the chunks of its segments. A new leader knows nothing,
// and asks every node that holds one.
type repairState struct {
	surveys   jobClass
	jobs      jobClass
	refreshes jobClass
	// presence is indexed by position.
	presence map[chunkstore.SegmentID][]chunkPresence
}

// chunkPresence is a node's answer about one chunk. It holds until the node's storage epoch changes.
type chunkPresence struct {
	storageEpoch uint64
	write        chunkstore.WriteID
	isMissing    bool
}

// chunkHealth is the state of a chunk, as far as the leader knows.
type chunkHealth int

const (
	chunkPresent chunkHealth = iota
	// chunkDraining is present on a node that is being emptied.
	chunkDraining
	// chunkUnverified is on a node that is up, and has not been asked in its current storage epoch.
	chunkUnverified
	// chunkOffline is on a node that is expected back.
	chunkOffline
	chunkLost
)

func getChunkHealth(chunk segment.Chunk, known chunkPresence, clusterMap *clustermap.Map) chunkHealth {
	node := clusterMap.GetNode(chunk.Node)
	switch {
	case isGone(node):
		return chunkLost
	case node == nil || node.State != clustermap.NodeUp:
		return chunkOffline
	case known.storageEpoch != node.StorageEpoch || known.write != chunk.Write:
		return chunkUnverified
	case known.isMissing:
		return chunkLost
	case node.IsDraining:
		return chunkDraining
	}
	return chunkPresent
}

// visitChunks calls visit with the health of each chunk of a segment. The caller holds the mutex.
func (l *leader) visitChunks(layout *segment.Layout, clusterMap *clustermap.Map, visit func(position int, health chunkHealth)) {
	presence := l.repairing.presence[layout.ID]
	for position, chunk := range layout.Chunks {
		var known chunkPresence
		if presence != nil {
			known = presence[position]
		}
		visit(position, getChunkHealth(chunk, known, clusterMap))
	}
}

// setPresence records an answer about a chunk, if its segment refers to it. The caller holds the mutex.
func (l *leader) setPresence(id chunkstore.ChunkID, storageEpoch uint64, isMissing bool) {
	holder := l.segments[id.Segment]
	if holder == nil || holder.layout.Chunks[id.Position].Write != id.Write {
		return
	}
	if l.repairing.presence[id.Segment] == nil {
		l.repairing.presence[id.Segment] = make([]chunkPresence, len(holder.layout.Chunks))
	}
	l.repairing.presence[id.Segment][id.Position] = chunkPresence{storageEpoch: storageEpoch, write: id.Write, isMissing: isMissing}
}

// recordPresence records the chunks that write has just stored.
func (l *leader) recordPresence(written stripe.Written, write chunkstore.WriteID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for position, chunk := range written.Layout.Chunks {
		if chunk.Write == write {
			l.setPresence(written.Layout.GetChunkID(position), written.StorageEpochs[chunk.Node], false)
		}
	}
}

// damage is the chunks of one segment that need a new copy.
type damage struct {
	holder    *sealedSegment
	positions []int
	// margin is how many more chunks the segment can lose.
	margin     int
	isDraining bool
}

// scheduleRepair surveys unverified chunks, and rebuilds lost ones, most endangered first. The
// caller holds the mutex.
func (l *leader) scheduleRepair(clusterMap *clustermap.Map) {
	unverified := chunksByNode{}
	var damages []damage
	var borrowed []*sealedSegment
	needsWork := func(candidate *sealedSegment) (isNeeded bool) {
		if candidate.isReferenced() {
			l.visitChunks(candidate.layout, clusterMap, func(_ int, health chunkHealth) {
				isNeeded = isNeeded || (health != chunkPresent && (health != chunkOffline || candidate.lender != 0))
			})
		}
		return isNeeded && l.isIdle(candidate)
	}
	for _, holder := range l.selectSegments(needsWork) {
		found := damage{holder: holder, margin: holder.layout.ParityCount, isDraining: true}
		l.visitChunks(holder.layout, clusterMap, func(position int, health chunkHealth) {
			switch node := holder.layout.Chunks[position].Node; health {
			case chunkUnverified:
				if len(unverified[node]) < surveyBatchCount {
					unverified[node] = append(unverified[node], holder.layout.GetChunkID(position))
				}
			case chunkOffline:
				found.margin--
			case chunkLost:
				found.positions, found.margin, found.isDraining = append(found.positions, position), found.margin-1, false
			case chunkDraining:
				found.positions = append(found.positions, position)
			}
		})
		if holder.lender != 0 && (len(found.positions) > 0 || found.margin < holder.layout.ParityCount) {
			borrowed = append(borrowed, holder)
		} else if len(found.positions) > 0 && found.margin >= 0 {
			damages = append(damages, found)
		}
	}
	l.scheduleLayoutRefresh(borrowed)
	if len(unverified) > 0 && l.canStart(&l.repairing.surveys, 1) {
		l.startJob(&l.repairing.surveys, "survey", func() error { l.surveyChunks(unverified); return nil }, nil)
	}
	slices.SortStableFunc(damages, func(a, b damage) int { return cmp.Compare(a.margin, b.margin) })
	for batch := range slices.Chunk(damages, repairBatchCount) {
		if !l.canStart(&l.repairing.jobs, maxRepairJobs) {
			break
		}
		l.startRepair(batch)
	}
}

func (l *leader) surveyChunks(unverified chunksByNode) {
	l.callNodes(unverified, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		missing, storageEpoch, err := l.service.Chunks.FindMissing(node.Address, ids)
		if err != nil {
			return err
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, id := range ids {
			l.setPresence(id, storageEpoch, false)
		}
		for _, index := range missing {
			l.setPresence(ids[index], storageEpoch, true)
		}
		return nil
	})
}

func (l *leader) startRepair(damages []damage) {
	holders := make([]*sealedSegment, len(damages))
	for index, found := range damages {
		holders[index] = found.holder
	}
	records := l.reserveSegments(holders)
	l.startJob(&l.repairing.jobs, "repair", func() error {
		failures := make([]error, len(damages))
		for index, found := range damages {
			if l.stopped.IsSet() {
				break
			}
			l.runPacedRebuild(records[index].layout.GetStoredBytes(), found.margin, func() {
				failures[index] = l.repairSegment(records[index], found)
			})
		}
		return cmp.Or(failures...)
	}, func() {
		l.releaseSegments(records)
		l.scheduleRepair(l.service.Maps.GetMap())
	})
}

func (l *leader) repairSegment(record segmentRecord, found damage) error {
	cause := device.CauseRepair
	if found.isDraining {
		cause = device.CauseRebalance
	}
	err := l.rebuildChunks(record.layout, found.positions, cause)
	if errors.Is(err, stripe.ErrTooFewNodes) && l.isWiderThanCluster(record.layout) && l.getLiveBytes(record.layout) > 0 {
		return l.narrowSegment(record, cause)
	}
	return err
}

// isWiderThanCluster compares a stripe with the nodes that take chunks now or are expected back.
func (l *leader) isWiderThanCluster(layout *segment.Layout) bool {
	nodes, remainingCount := l.service.Maps.GetMap().Nodes, 0
	for index := range nodes {
		if !isGone(&nodes[index]) && !nodes[index].IsDraining {
			remainingCount++
		}
	}
	return remainingCount < layout.GetWidth()
}

// narrowSegment rewrites a reserved segment with the current geometry, if there is one.
func (l *leader) narrowSegment(record segmentRecord, cause device.Cause) error {
	if _, err := l.chooseStripeLimits(cause); err != nil {
		return err
	}
	return l.rewriteSegments([]segmentRecord{record}, cause)
}

func (l *leader) rebuildChunks(layout *segment.Layout, positions []int, cause device.Cause) error {
	size := int64(layout.GetStoredBytes())
	l.service.backgroundMemory.Acquire(background, size, sched.Forever)
	defer l.service.backgroundMemory.Release(size)
	write := l.openWrite()
	defer l.closeWrite(write)
	written, err := l.service.Stripes.Rebuild(layout, positions, write, cause)
	if err != nil {
		return err
	}
	if err := l.commitWithRetry(&replaceChunksOperation{layout: written.Layout}, nil); err != nil {
		return err
	}
	l.recordPresence(written, write)
	replaced := chunksByNode{}
	for position, chunk := range layout.Chunks {
		if written.Layout.Chunks[position] != chunk {
			replaced[chunk.Node] = append(replaced[chunk.Node], layout.GetChunkID(position))
		}
	}
	l.callNodes(replaced, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		// Borrowers follow the layouts of a draining node's chunks anyway.
		if node.IsDraining {
			return l.service.Chunks.Free(node.Address, ids)
		}
		return l.service.Chunks.Revoke(node.Address, ids)
	})
	return nil
}
