package jobs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// A segment that shards share after a split is freed only once each has rewritten its part. Shards that chose
// different segments would spend the last free space and free nothing. So from compaction.PressureFillPercent,
// the shard that has sealed the segments chooses for all, one stripe of live tiles at a time.

const (
	// One choice reads pages of segments until it has sharedSampleCount shared ones, or maxSharedSearchCount of any kind.
	sharedSampleCount, maxSharedSearchCount = 1024, 8192
	// sharedIdleDelay is the pause while there is no victim.
	sharedIdleDelay = 2 * time.Second
	// evacuationTimeout keeps victims that a shard cannot rewrite from excluding all others.
	evacuationTimeout = time.Minute
	// fillReportDelay is the time that a written chunk may take to show in the fill levels of the map.
	fillReportDelay = 5 * time.Second
)

// isSharedCompactionDue reports whether sharedCompactor chooses among the shared segments. It depends only on the
// map, so that all shards agree.
func (c *compactor) isSharedCompactionDue(clusterMap *clustermap.Map) bool {
	return c.capacity.getReportedFillPercent(clusterMap) >= compaction.PressureFillPercent
}

// getSharedPartLimit returns the live bytes of shared segments that the shard may rewrite by its own choice, so that
// all shards together stay below compaction.CriticalFillPercent while the map lags. The caller holds the runner's lock.
func (c *compactor) getSharedPartLimit(clusterMap *clustermap.Map) int {
	if c.isSharedCompactionDue(clusterMap) {
		return 0
	}
	if now := c.term.Now(); now >= c.sharedPartResetAt {
		c.sharedPartBytes, c.sharedPartResetAt = 0, now+fillReportDelay
	}
	freePercent := compaction.CriticalFillPercent - c.capacity.getReportedFillPercent(clusterMap)
	// One victim is allowed even if no node has reported its capacity.
	return max(freePercent*int(getShardBytesPerPercent(clusterMap))/maxStripeCost, 1) - c.sharedPartBytes
}

// SharedCompactionRequest is the request of MethodCompactShared.
type SharedCompactionRequest struct {
	ids SegmentIDs
	// isEvacuation starts the compaction of the segments. Otherwise they are only measured.
	isEvacuation bool
}

// Decode reads what sendSharedRequest wrote.
func (r *SharedCompactionRequest) Decode(reader *wire.Reader) {
	r.ids.Decode(reader)
	r.isEvacuation = reader.Bool()
}

// liveByteCounts has, for each segment of a request, the live bytes of a shard and of all that refer to the segment through it.
type liveByteCounts []int

// Encode returns the response's slices.
func (l liveByteCounts) Encode() [][]byte {
	var buffer []byte
	for _, count := range l {
		buffer = wire.AppendUvarint(buffer, count)
	}
	return [][]byte{buffer}
}

// sharedCompactor compacts the shared segments of a nearly full cluster.
type sharedCompactor struct {
	*compactor
	// victims are evacuated until deadline. Only the running task uses these.
	victims  SegmentIDs
	deadline time.Duration
	// unsampled is where the next sample starts.
	unsampled state.SegmentRange
}

// CompactShared serves MethodCompactShared. It does not wait for the compaction, and a repeated request is harmless.
func (j *Set) CompactShared(request *SharedCompactionRequest) (codec.Encodable, error) {
	return j.sharedCompactor.serveRequest(*request)
}

// scheduleSharedCompaction starts the next step for the shared segments that this shard has sealed. The caller
// holds the runner's lock.
func (s *sharedCompactor) scheduleSharedCompaction(clusterMap *clustermap.Map) {
	if !s.runner.canStart(jobSharedCompaction) {
		return
	}
	if !s.isSharedCompactionDue(clusterMap) {
		s.runner.postpone(jobSharedCompaction, sharedIdleDelay)
		return
	}
	s.runner.start(task{kind: jobSharedCompaction, run: s.advanceCompaction, finish: func(error) {
		if len(s.victims) == 0 {
			s.runner.postpone(jobSharedCompaction, sharedIdleDelay)
		}
	}})
}

// advanceCompaction chooses new victims once no shard has a live tile in the previous ones.
func (s *sharedCompactor) advanceCompaction() (err error) {
	if s.term.Now() < s.deadline {
		counts, err := s.serveRequest(SharedCompactionRequest{ids: s.victims, isEvacuation: true})
		if err != nil || slices.ContainsFunc(counts, func(count int) bool { return count > 0 }) {
			return err
		}
	}
	if s.victims, err = s.chooseSharedVictims(); err != nil {
		return err
	}
	s.deadline = s.term.Now() + evacuationTimeout
	_, err = s.serveRequest(SharedCompactionRequest{ids: s.victims, isEvacuation: true})
	return err
}

// sampleSegments returns the next run of the shared segments that this shard has sealed.
func (s *sharedCompactor) sampleSegments() (ids SegmentIDs, candidates []compaction.Candidate, err error) {
	var segments []*state.Segment
	rest := &s.unsampled
	for readCount := 0; rest != nil && len(segments) < sharedSampleCount && readCount < maxSharedSearchCount; {
		var page []*state.Segment
		if page, rest, err = s.state.GetSegments().ReadPage(*rest); err != nil {
			return nil, nil, err
		}
		readCount += len(page)
		segments = append(segments, slices.DeleteFunc(page, func(read *state.Segment) bool { return !read.IsShared() || read.OwnerShard != 0 })...)
	}
	s.unsampled = *cmp.Or(rest, &state.SegmentRange{})
	slices.SortFunc(segments, state.CompareSegments)
	s.runner.lockShared()
	defer s.runner.unlockShared()
	candidates = s.listCandidates(segments)
	for index, sampled := range segments {
		ids = append(ids, sampled.Layout.ID)
		candidates[index].TileBytes, candidates[index].StoredBytes = sampled.Layout.TileBytes, sampled.Layout.GetStoredBytes()
	}
	return ids, candidates, nil
}

func (s *sharedCompactor) chooseSharedVictims() (victims SegmentIDs, err error) {
	ids, candidates, err := s.sampleSegments()
	if err != nil {
		return nil, err
	}
	counts, err := s.serveRequest(SharedCompactionRequest{ids: ids})
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	for index, count := range counts {
		candidates[index].LiveBytes = min(count, candidates[index].TileBytes)
		if count == 0 {
			candidates[index] = compaction.Candidate{} // It waits only for its free.
		}
	}
	s.runner.lock()
	conditions, err := s.getConditions(s.term.Maps.GetMap())
	s.runner.unlock()
	if err != nil {
		return nil, err
	}
	indexes, _ := compaction.Choose(candidates, conditions)
	for _, index := range indexes {
		victims = append(victims, ids[index])
	}
	return victims, nil
}

// serveRequest applies request to this shard, and to the shards that refer to its segments through this one.
func (s *sharedCompactor) serveRequest(request SharedCompactionRequest) (liveByteCounts, error) {
	counts, indexesByShard := make(liveByteCounts, len(request.ids)), map[clustermap.ShardID][]int{}
	var evacuated []*state.Segment
	if err := s.state.GetSegments().Prefetch(request.ids); err != nil {
		return nil, err
	}
	s.runner.lock()
	for index, id := range request.ids {
		holder, err := s.state.FindSegment(id)
		if err != nil {
			s.runner.unlock()
			return nil, err
		}
		if holder == nil {
			continue
		}
		counts[index] = holder.LiveBytes
		// An unreadable segment is neither awaited nor chosen.
		switch isUnreadable := holder.LiveBytes > 0 && s.chunks.isUnreadable(id); {
		case isUnreadable && request.isEvacuation:
			counts[index] = 0
		case isUnreadable:
			counts[index] = holder.Layout.TileBytes
		case request.isEvacuation && holder.LiveBytes > 0 && s.locks.isIdle(holder) && !s.chunks.isCompactionDelayed(id):
			evacuated = append(evacuated, holder)
		}
		for _, reference := range holder.References {
			indexesByShard[reference.ReferencingShard] = append(indexesByShard[reference.ReferencingShard], index)
		}
	}
	// The limit of jobs does not apply, because the shard's own victims could occupy it permanently.
	if len(evacuated) > 0 && s.runner.countRunning(jobRules[jobCompaction].excludedBy...) == 0 && !s.state.IsImporting() &&
		!s.isWaitingForSpace(s.term.Maps.GetMap()) {
		if s.usesReserve() {
			evacuated = evacuated[:1]
		}
		s.startCompaction(evacuated, device.CausePressure)
	}
	s.runner.unlock()
	for _, shard := range slices.Sorted(maps.Keys(indexesByShard)) {
		if err := s.sendSharedRequest(shard, request, indexesByShard[shard], counts); err != nil {
			return nil, fmt.Errorf("compact shared segments in shard %d: %w", shard, err)
		}
	}
	return counts, nil
}

// sendSharedRequest sends the segments of request at indexes, and adds the response to counts.
func (e *environment) sendSharedRequest(shard clustermap.ShardID, request SharedCompactionRequest, indexes []int, counts liveByteCounts) error {
	ids := make(SegmentIDs, len(indexes))
	for position, index := range indexes {
		ids[position] = request.ids[index]
	}
	body := wire.AppendBool(codec.AppendSlice(nil, ids), request.isEvacuation)
	reader, err := e.term.Router.Call(context.Background(), shard, rpc.MethodCompactShared, publicationTimeout, body)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		counts[index] += int(reader.Uvarint())
	}
	return reader.Err()
}
