package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxPurgeCount bounds the purges that a leader remembers.
	maxPurgeCount = 1024
	// purgeRetention is how long a leader keeps a purge that its sender no longer asks about.
	purgeRetention = time.Minute
	// purgeFreeTimeout bounds the wait for the shards that refer to a segment.
	purgeFreeTimeout = time.Minute
	// maxEvacuationCount bounds the attempts to empty a payload or a segment. A tile that is retained or restored during
	// its move stays behind.
	maxEvacuationCount = 8
)

// Purger runs the purges of one term. A new leader starts a purge again when its sender asks.
type Purger struct {
	*environment
	// PurgeFeed removes purged names from the records of the change feed. It is set before the first purge.
	PurgeFeed func(bucket string, prefixes tile.PrefixSet) error
	// PurgeFollowers erases the names of the empty slides under prefixes from the control group. It is set like PurgeFeed.
	PurgeFollowers func(bucket string, prefixes []string) (pending []clustermap.NodeID, _ error)

	reclaimer    *Reclaimer
	checkpointer *Checkpointer
	sealer       *Sealer
	splitter     *Splitter
	requests     map[protocol.RequestID]*purgeProgress
	// smallSegments is what mergeSmallSegments has yet to merge. Only the running purge uses it.
	smallSegments []state.SegmentRecord
	// erasedSegments is those in which the running purge has found a tile to erase. Some are freed before it rewrites any.
	erasedSegments map[chunkstore.SegmentID]bool
}

type purgeProgress struct {
	isStarted bool
	err       error
	response  protocol.PurgeResponse
	askedAt   time.Duration
	retry     purgeRetry
}

// PollPurge starts a purge, or returns its progress. auditLog may be nil.
func (p *Purger) PollPurge(clusterMap *clustermap.Map, request *protocol.PurgeRequest, auditLog AuditLog) (codec.Encodable, error) {
	if bound, err := p.issueVersionBound(request); bound != "" || err != nil {
		return &protocol.PurgeResponse{IsRunning: true, VersionBound: bound}, err
	}
	p.runner.lock()
	defer p.runner.unlock()
	now := p.term.Now()
	requests := p.requests
	maps.DeleteFunc(requests, func(_ protocol.RequestID, other *purgeProgress) bool { return now-other.askedAt > purgeRetention })
	progress := requests[request.ID]
	isFirstPoll := progress == nil
	if isFirstPoll {
		if len(requests) >= maxPurgeCount {
			return nil, protocol.NewError(protocol.StatusOverloaded, "shard %d has %d recent purges", p.term.ID, len(requests))
		}
		progress = &purgeProgress{response: protocol.PurgeResponse{IsRunning: true}}
		requests[request.ID] = progress
	}
	if progress.retry.startAttempt(now) {
		*progress, isFirstPoll = purgeProgress{response: protocol.PurgeResponse{IsRunning: true}, retry: progress.retry}, true
	}
	progress.askedAt = now
	if progress.err != nil {
		// The sender repeats a poll that fails, so only an error that every poll gets reaches its caller.
		progress.retry.recordFailure(now)
		return nil, protocol.NewError(protocol.StatusUnavailable, "purge shard %d: %v", p.term.ID, progress.err)
	}
	isSplitting := p.state.GetRangeState().Phase != state.PhaseActive || slices.ContainsFunc(clusterMap.PendingShards, p.splitter.isOwnChild)
	if !progress.isStarted && !isSplitting && p.runner.canStart(jobPurge) {
		progress.isStarted = true
		var pending []clustermap.NodeID
		var counts protocol.PurgeCounts
		p.runner.start(task{kind: jobPurge, run: func() (err error) {
			p.erasedSegments = map[chunkstore.SegmentID]bool{}
			if err := p.purgeVersions(request, p.erasedSegments); err != nil {
				return fmt.Errorf("remove the retained tiles: %w", err)
			}
			pending = slices.Concat(p.redactAuditLog(auditLog, request), p.purgeControlGroup(request))
			pending, err = p.runPurge(newPurgeTarget(request.Bucket, request.Prefixes...), &counts, pending)
			return err
		}, finish: func(err error) {
			progress.err, progress.response = err, protocol.PurgeResponse{PendingNodes: pending, PurgeCounts: counts}
		}})
	}
	response := progress.response
	response.IsFirstPoll = isFirstPoll
	return &response, nil
}

// purgeControlGroup returns the nodes on which a backup's followers may still name a purged slide. A purge asks every shard, so the first one does that.
func (p *Purger) purgeControlGroup(request *protocol.PurgeRequest) []clustermap.NodeID {
	current := p.term.Maps.GetMap()
	if backup := current.Buckets[request.Bucket].Backup; p.state.GetRange().Start != "" || !current.HasLevel(clustermap.Level4) || backup.Version == 0 && backup.ResetAt.IsZero() {
		return nil
	}
	pending, err := p.PurgeFollowers(request.Bucket, request.Prefixes)
	if err != nil {
		p.term.Logger.Warn("a purge cannot remove names from the state of the followers", "error", err)
		return current.Control.Nodes
	}
	return pending
}

// runPurge returns the nodes that may still hold purged bytes, pending included. It sets counts.
func (p *Purger) runPurge(target purgeTarget, counts *protocol.PurgeCounts, pending []clustermap.NodeID) ([]clustermap.NodeID, error) {
	if p.retention.areFreesSuspended(p.term.Maps.GetMap()) {
		return nil, errors.New("its unreferenced chunks are kept until `stripeseal recover --yes` succeeds")
	}
	// An orphan with purged bytes is kept until then, and may become a segment.
	if err := p.waitForAdoption(); err != nil {
		return nil, err
	}
	if err := errors.Join(p.runner.waitForEarlierJobs(), p.sealer.waitForPlannedSeals()); err != nil {
		return nil, err
	}
	if err := p.purgePayloads(target, counts); err != nil {
		return nil, err
	}
	if err := p.purgeBlocks(target); err != nil {
		return nil, fmt.Errorf("purge the slide indexes: %w", err)
	}
	if err := p.purgeSegments(target, counts); err != nil {
		return nil, err
	}
	for _, bucket := range target.buckets {
		for _, prefix := range target.prefixes {
			if err := p.catalog.Purge(bucket, prefix); err != nil {
				return nil, err
			}
		}
	}
	if err := p.purgeSlideRecords(target); err != nil {
		return nil, fmt.Errorf("purge the slide records: %w", err)
	}
	if err := p.PurgeFeed(target.buckets[0], target.prefixes); err != nil {
		return nil, fmt.Errorf("purge the change feed: %w", err)
	}
	deadParts, err := p.checkpointer.purgeCheckpoint(target)
	if err == nil {
		err = p.waitForFree(deadParts)
	}
	if err != nil {
		return nil, fmt.Errorf("purge the checkpoint: %w", err)
	}
	undoneShards, err := p.listErasableUndoneShards()
	if err != nil {
		return nil, err
	}
	// Every node is asked, since segments that are already removed may have left chunks anywhere.
	chunks := chunksByNode{}
	for _, node := range p.term.Maps.GetMap().Nodes {
		if node.State != clustermap.NodeRemoved {
			chunks[node.ID] = nil
		}
	}
	pending = append(pending, p.chunks.callNodes(chunks, func(node *clustermap.Node, _ []chunkstore.ChunkID) error {
		err := p.term.Chunks.BindNode(node).Erase(node.Address, p.term.ID)
		for rest := undoneShards; err == nil && len(rest) > 0; rest = rest[1:] {
			err = p.term.Chunks.BindNode(node).Erase(node.Address, rest[0])
		}
		return err
	})...)
	p.state.RLock()
	appliedIndex := p.state.GetTotals().AppliedIndex
	p.state.RUnlock()
	var pattern *kv.KeyPattern
	if p.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		pattern = tileindex.GetErasePattern(p.term.ID, target.named)
	}
	pending = append(pending, p.term.Replica.Erase(appliedIndex, codec.GetShardSpan(p.term.ID), pattern)...)
	slices.Sort(pending)
	return slices.Compact(pending), p.term.ReadConfirmed(func() error { return nil })
}

func (p *Purger) purgePayloads(target purgeTarget, counts *protocol.PurgeCounts) error {
	var partlyDead []uint64
	p.state.RLock()
	for _, payload := range p.state.ListPayloads() {
		if payload.LiveBytes < payload.Ref.Size {
			partlyDead = append(partlyDead, payload.Ref.Index)
		}
	}
	p.state.RUnlock()
	keys, err := p.state.ReadPayloadKeys(partlyDead)
	if err != nil {
		return err
	}
	var affected []uint64
	for position, index := range partlyDead {
		if slices.ContainsFunc(keys[position], target.matches) {
			affected = append(affected, index)
		}
		if slices.ContainsFunc(keys[position], func(key tile.RoutingKey) bool { return target.matches(key) && !key.IsInAuditLog() }) {
			counts.PayloadCount++
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := p.relocator.restagePayloads(affected, device.CausePurge); err != nil || !p.HasVersions() {
			return err
		}
		affected = slices.DeleteFunc(affected, func(index uint64) bool {
			_, isStaged := p.relocator.findPayload(index)
			return !isStaged
		})
		if len(affected) == 0 {
			return nil
		} else if attemptCount == maxEvacuationCount {
			return fmt.Errorf("%d payloads still have live tiles after %d attempts to move them", len(affected), attemptCount)
		}
		// The payloads are released just after their last move is readable.
		if err := p.term.Sleep(pollInterval); err != nil {
			return err
		}
	}
}

func (p *Purger) purgeSegments(target purgeTarget, counts *protocol.PurgeCounts) error {
	candidates, err := p.selectCandidates(target)
	if err != nil {
		return err
	}
	var evacuated []chunkstore.SegmentID
	freedCount := 0
	for _, candidate := range candidates {
		isEvacuated, err := p.purgeSegment(candidate, target, p.newRewriter(false).rewriteSegments)
		if isOutOfSpace(err) {
			isEvacuated, err = p.purgeSegmentOnFullDisks(candidate, target, evacuated[freedCount:])
			freedCount = len(evacuated)
		}
		if err != nil {
			return err
		}
		if isEvacuated {
			evacuated, p.erasedSegments[candidate.Layout.ID] = append(evacuated, candidate.Layout.ID), true
		}
		if err := p.mergeSmallSegments(false); err != nil {
			return err
		}
	}
	if err := p.mergeSmallSegments(true); err != nil {
		return err
	}
	counts.SegmentCount = len(p.erasedSegments)
	return p.waitForFree(evacuated)
}

type segmentRewriter func(records []state.SegmentRecord, cause device.Cause) error

// purgeSegment calls evacuateSegment with the lock of candidate.
func (p *Purger) purgeSegment(candidate *state.Segment, target purgeTarget, rewrite segmentRewriter) (bool, error) {
	records, isShared := []state.SegmentRecord{candidate.SegmentRecord}, false
	var readErr error
	err := p.runner.waitUntil(func() bool {
		if !p.locks.isIdle(candidate) {
			return false
		}
		var current *state.Segment
		if current, readErr = p.state.FindSegment(candidate.Layout.ID); readErr != nil {
			return true
		}
		if current != nil {
			records[0], isShared = current.SegmentRecord, current.IsShared()
		}
		p.locks.lockSegments(records)
		return true
	})
	if err := cmp.Or(err, readErr); err != nil {
		return false, err
	}
	isEvacuated, err := p.evacuateSegment(records[0], target, isShared, rewrite)
	p.runner.lock()
	defer p.runner.unlock()
	p.locks.unlockSegments(records)
	return isEvacuated, err
}

// waitForFree waits until each segment is removed, or redacted and freed on all nodes that are up. An earlier
// attempt does not count, because the nodes that it missed may be back.
func (p *Purger) waitForFree(ids []chunkstore.SegmentID) error {
	startedAt := p.term.Now()
	err := p.runner.waitUntil(func() bool {
		ids = slices.DeleteFunc(ids, func(id chunkstore.SegmentID) bool {
			freedAt, _ := p.reclaimer.getFreedAt(id)
			kept, err := p.state.FindSegment(id)
			return freedAt > startedAt || kept == nil && err == nil
		})
		return len(ids) == 0 || p.term.Now() > startedAt+purgeFreeTimeout
	})
	if err == nil && len(ids) > 0 {
		return fmt.Errorf("%d rewritten segments are still in use after %v", len(ids), purgeFreeTimeout)
	}
	return err
}

// evacuateSegment rewrites a reserved segment if it has a dead tile of target, and reports whether
// it must be removed. Every holder of a shared segment does so if it has any tile of target.
func (p *Purger) evacuateSegment(record state.SegmentRecord, target purgeTarget, isShared bool, rewrite segmentRewriter) (bool, error) {
	if p.relocator.getLiveBytes(record.Layout) == 0 && !isShared {
		return true, nil
	}
	isAffected, err := p.hasDeadMatch(record, target, isShared)
	if err != nil || !isAffected {
		return false, err
	}
	for range maxEvacuationCount {
		err = rewrite([]state.SegmentRecord{record}, device.CausePurge)
		if err != nil || !p.HasVersions() || p.relocator.getLiveBytes(record.Layout) == 0 {
			break
		}
	}
	return true, err
}

func (p *Purger) hasDeadMatch(record state.SegmentRecord, target purgeTarget, isShared bool) (bool, error) {
	directory, err := p.term.Stripes.ReadDirectory(record.Layout, device.CausePurge)
	if err != nil {
		return false, err
	}
	matches := slices.DeleteFunc(directory, func(member segment.Tile) bool {
		return !target.matches(member.Key) && (!member.IsKeyPartial || !target.mayStartWith(member.Key))
	})
	if isShared {
		return len(matches) > 0, nil
	}
	liveCount, err := p.countCurrentMembers(record, matches)
	return liveCount < len(matches), err
}
