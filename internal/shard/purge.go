package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
)

const (
	// maxPurgeCount bounds the purges that a leader remembers.
	maxPurgeCount = 1024
	// purgeRetention is how long a leader keeps a purge that its sender no longer asks about.
	purgeRetention = time.Minute
	// purgeFreeTimeout bounds the wait for the shards that have borrowed a segment.
	purgeFreeTimeout  = time.Minute
	purgePollInterval = 50 * time.Millisecond
)

// purgeState is the purges of one term. A new leader starts a purge again when its sender asks.
type purgeState struct {
	jobs     jobClass
	requests map[protocol.RequestID]*purgeProgress
}

type purgeProgress struct {
	isStarted bool
	err       error
	response  protocol.PurgeResponse
	askedAt   time.Duration
}

// purgeTarget is the tiles that a purge erases, if they are dead.
type purgeTarget struct {
	bucket string
	prefix string
}

func (t purgeTarget) matches(key tile.RoutingKey) bool {
	bucket, name := key.Split()
	return bucket == t.bucket && strings.HasPrefix(name, t.prefix)
}

// mayMatch reports whether a segment can hold a matching tile, without reading its directory.
func (t purgeTarget) mayMatch(record segmentRecord) bool {
	locality := record.firstKey.GetLocality()
	bucket, prefix := locality.Split()
	return locality != record.lastKey.GetLocality() ||
		(bucket == t.bucket && (strings.HasPrefix(prefix, t.prefix) || strings.HasPrefix(t.prefix, prefix)))
}

// purge serves protocol.MethodPurge.
func (l *leader) purge(sender caller, request *protocol.PurgeRequest) (encodable, error) {
	if err := sender.authorize(clustermap.VerbAdmin, request.Bucket, request.Prefix); err != nil {
		return nil, err
	}
	if err := l.readConfirmed(func() error { return nil }); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.now()
	requests := l.purging.requests
	maps.DeleteFunc(requests, func(_ protocol.RequestID, other *purgeProgress) bool { return now-other.askedAt > purgeRetention })
	progress := requests[request.ID]
	if progress == nil {
		if len(requests) >= maxPurgeCount {
			return nil, protocol.NewError(protocol.StatusOverloaded, "shard %d has %d recent purges", l.id, len(requests))
		}
		progress = &purgeProgress{response: protocol.PurgeResponse{IsRunning: true}}
		requests[request.ID] = progress
	}
	progress.askedAt = now
	if progress.err != nil {
		delete(requests, request.ID)
		return nil, protocol.NewError(protocol.StatusUnavailable, "purge shard %d: %v", l.id, progress.err)
	}
	isSplitting := l.splitting.jobs.runningCount > 0 || l.lineage.Load().phase != phaseActive || slices.ContainsFunc(sender.clusterMap.PendingShards, l.isOwnChild)
	if !progress.isStarted && !isSplitting && l.canStart(&l.purging.jobs, 1) {
		progress.isStarted = true
		var pending []clustermap.NodeID
		l.startJob(&l.purging.jobs, "purge", func() (err error) {
			pending, err = l.runPurge(purgeTarget{bucket: request.Bucket, prefix: request.Prefix})
			return err
		}, func() {
			progress.err, progress.response = l.purging.jobs.lastError, protocol.PurgeResponse{PendingNodes: pending}
		})
	}
	response := progress.response
	return &response, nil
}

// runPurge returns the nodes that may still hold purged bytes.
func (l *leader) runPurge(target purgeTarget) ([]clustermap.NodeID, error) {
	// A planning job hands its tiles to seal jobs, which the second wait covers.
	if err := errors.Join(l.waitForEarlierJobs(), l.waitForEarlierJobs()); err != nil {
		return nil, err
	}
	if err := l.purgePayloads(target); err != nil {
		return nil, err
	}
	if err := l.purgeSegments(target); err != nil {
		return nil, err
	}
	if err := l.purgeCatalog(target); err != nil {
		return nil, err
	}
	// Every node is asked, since segments that are already removed may have left chunks anywhere.
	chunks := chunksByNode{}
	for _, node := range l.service.Maps.GetMap().Nodes {
		if node.State != clustermap.NodeRemoved {
			chunks[node.ID] = nil
		}
	}
	pending := l.callNodes(chunks, func(node *clustermap.Node, _ []chunkstore.ChunkID) error {
		return l.service.Chunks.Erase(node.Address, l.id)
	})
	l.mutex.RLock()
	appliedIndex := l.appliedIndex
	l.mutex.RUnlock()
	pending = append(pending, l.replica.Erase(appliedIndex, getShardSpan(l.id))...)
	slices.Sort(pending)
	return slices.Compact(pending), l.readConfirmed(func() error { return nil })
}

// waitUntil polls isDone, with the mutex held, until it is true or leadership ends.
func (l *leader) waitUntil(isDone func() bool) error {
	for {
		l.mutex.Lock()
		isFinished := isDone()
		l.mutex.Unlock()
		if isFinished {
			return nil
		}
		if err := l.sleep(purgePollInterval); err != nil {
			return err
		}
	}
}

// waitForEarlierJobs waits out the jobs that may have read a tile before it was deleted, and are
// still copying it. Later jobs copy only tiles that were live after this call.
func (l *leader) waitForEarlierJobs() error {
	l.mutex.RLock()
	lastJob, lastWrite := l.lastJobNumber, l.lastWriteSequence
	l.mutex.RUnlock()
	return l.waitUntil(func() bool {
		for id := range l.openWrites {
			if id.Sequence <= lastWrite {
				return false
			}
		}
		for number, class := range l.runningJobs {
			if number <= lastJob && class != &l.purging.jobs {
				return false
			}
		}
		return true
	})
}

func (l *leader) purgePayloads(target purgeTarget) error {
	var partlyDead []uint64
	l.mutex.RLock()
	for _, payload := range l.listPayloads() {
		if payload.liveBytes < payload.ref.Size {
			partlyDead = append(partlyDead, payload.ref.Index)
		}
	}
	l.mutex.RUnlock()
	keys, err := l.readPayloadKeys(partlyDead)
	if err != nil {
		return err
	}
	var affected []uint64
	for position, index := range partlyDead {
		if slices.ContainsFunc(keys[position], target.matches) {
			affected = append(affected, index)
		}
	}
	return l.restagePayloads(affected, device.CausePurge)
}

func (l *leader) purgeSegments(target purgeTarget) error {
	l.mutex.RLock()
	candidates := l.selectSegments(func(candidate *sealedSegment) bool {
		return (candidate.liveBytes < candidate.layout.TileBytes || candidate.isShared()) && target.mayMatch(candidate.segmentRecord)
	})
	l.mutex.RUnlock()
	var evacuated []chunkstore.SegmentID
	for _, candidate := range candidates {
		var records []segmentRecord
		isShared := false
		err := l.waitUntil(func() bool {
			if l.isIdle(candidate) {
				records, isShared = l.reserveSegments([]*sealedSegment{candidate}), candidate.isShared() && l.segments[candidate.layout.ID] != nil
			}
			return records != nil
		})
		if err != nil {
			return err
		}
		isEvacuated, err := l.evacuateSegment(records[0], target, isShared)
		l.mutex.Lock()
		l.releaseSegments(records)
		l.mutex.Unlock()
		if err != nil {
			return err
		}
		if isEvacuated {
			evacuated = append(evacuated, records[0].layout.ID)
		}
	}
	return l.waitForFree(evacuated)
}

// redactedKey replaces the first and last key in the record of a dead segment.
var redactedKey = tile.NewRoutingKey("", "")

// planRedaction returns the operation that removes the keys from the records of dead segments. A
// relocation without moves replaces the records that it adds, in every release.
func planRedaction(records []segmentRecord) *relocateOperation {
	redaction := &relocateOperation{cause: device.CausePurge}
	for _, record := range records {
		if record.firstKey != redactedKey {
			redaction.added = append(redaction.added, segmentRecord{layout: record.layout, firstKey: redactedKey, lastKey: redactedKey})
		}
	}
	return redaction
}

// waitForFree waits until each segment is removed, or redacted and freed on all nodes that are up. An earlier
// attempt does not count, because the nodes that it missed may be back.
func (l *leader) waitForFree(ids []chunkstore.SegmentID) error {
	startedAt := l.now()
	err := l.waitUntil(func() bool {
		ids = slices.DeleteFunc(ids, func(id chunkstore.SegmentID) bool {
			return l.freeing.freedAt[id] > startedAt || l.segments[id] == nil
		})
		return len(ids) == 0 || l.now() > startedAt+purgeFreeTimeout
	})
	if err == nil && len(ids) > 0 {
		return fmt.Errorf("%d rewritten segments are still in use after %v", len(ids), purgeFreeTimeout)
	}
	return err
}

// evacuateSegment rewrites a reserved segment if it has a dead tile of target, and reports whether
// it must be removed. Every holder of a shared segment does so if it has any tile of target.
func (l *leader) evacuateSegment(record segmentRecord, target purgeTarget, isShared bool) (bool, error) {
	if l.getLiveBytes(record.layout) == 0 && !isShared {
		return true, nil
	}
	isAffected, err := l.hasDeadMatch(record.layout, target, isShared)
	if err != nil || !isAffected {
		return false, err
	}
	return true, l.rewriteSegments([]segmentRecord{record}, device.CausePurge)
}

func (l *leader) hasDeadMatch(layout *segment.Layout, target purgeTarget, isShared bool) (bool, error) {
	directory, err := l.service.Stripes.ReadDirectory(layout, device.CausePurge)
	if err != nil {
		return false, err
	}
	matches := slices.DeleteFunc(directory, func(member segment.Tile) bool {
		return !member.Key.MayHavePrefix(target.bucket, target.prefix, member.IsKeyPartial)
	})
	if isShared {
		return len(matches) > 0, nil
	}
	liveCount := 0
	err = l.readIndex(allKeys, func(index *indexReader) { liveCount = len(findLiveMembers(index, layout.ID, matches)) })
	return liveCount < len(matches), err
}
