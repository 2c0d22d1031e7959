package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

const (
	// A page ends with the record with which its changes exceed maxPageSize, or those that it has read maxScanSize.
	maxPageSize, maxScanSize = 1 << 20, 8 << 20
	// pollInterval is the least time between two reads of one waiting request.
	pollInterval = 50 * time.Millisecond
	// maxSyncWait is how long a response waits for a sync. An unavailable shard then delays no other's changes further.
	maxSyncWait = 2 * time.Second
)

// recoverySummary describes the forced recoveries of one version of the cluster map.
type recoverySummary struct {
	mapVersion uint64
	// count is protocol.FeedIdentity.Recoveries.
	count     int64
	isRunning bool
}

func (l *LogServer) summarizeRecoveries(clusterMap *clustermap.Map) *recoverySummary {
	if cached := l.recoveries.Load(); cached != nil && cached.mapVersion == clusterMap.Version {
		return cached
	}
	summary := &recoverySummary{mapVersion: clusterMap.Version, count: clusterMap.CountRecoveries() + int64(clustermap.GetGeneration(l.term.Number))<<40}
	for _, group := range slices.Concat(clusterMap.Shards, clusterMap.PendingShards, []clustermap.Shard{clusterMap.Control}) {
		summary.isRunning = summary.isRunning || group.Recovery.Generation > 0 && !group.Recovery.IsReported
	}
	l.recoveries.Store(summary)
	return summary
}

func (l *LogServer) getIdentity(clusterMap *clustermap.Map, bucket string) (identity protocol.FeedIdentity, err error) {
	recoveries := l.summarizeRecoveries(clusterMap)
	switch err := clusterMap.RequireLevel(clustermap.Level3, "the change feed"); {
	case err != nil:
		return identity, protocol.NewError(protocol.StatusInvalid, "%v", err)
	case !clusterMap.HasBucket(bucket), clusterMap.GetChangeLogShard() != l.term.ID:
		return identity, codec.ErrWrongShard
	case recoveries.isRunning:
		return identity, protocol.NewError(protocol.StatusUnavailable, "the change feed is closed until `stripeseal recover --yes` succeeds")
	}
	return protocol.FeedIdentity{
		Cluster:         xxh3.HashString(clusterMap.ClusterID),
		BucketCreatedAt: clusterMap.Buckets[bucket].CreatedAt.UnixNano(), Recoveries: recoveries.count,
	}, nil
}

// findStart returns the position at which request starts, or why it is refused. It judges a cursor only on a current map,
// because a follower takes an accepted cursor as proof that the tiles which the cluster lacks were deleted, and not lost.
func (l *LogServer) findStart(request *protocol.ReadChangesRequest) (start protocol.FeedPosition, refusal string, err error) {
	from := request.From
	identity, err := l.getIdentity(l.term.Maps.GetMap(), request.Filter.Bucket)
	var current *clustermap.Map
	if err != nil || from != nil || request.Age > 0 {
		if current, err = l.term.RefreshMap(); err == nil {
			identity, err = l.getIdentity(current, request.Filter.Bucket)
		}
	}
	switch {
	case err != nil:
		return start, "", err
	case from == nil:
		if err = l.open(); err == nil && request.Age > 0 {
			start, err = l.findPastPosition(current, request, identity)
			return start, "", err
		}
		return protocol.FeedPosition{Identity: identity, Offset: l.log.GetExtent().End}, "", err
	case from.Identity.Cluster != identity.Cluster:
		refusal = "the cursor is of another cluster"
	case from.Identity.Recoveries != identity.Recoveries:
		refusal = "the cursor is from before a forced recovery"
	case from.Identity.BucketCreatedAt != identity.BucketCreatedAt:
		refusal = "the cursor is of another bucket, or of a deleted one with this name"
	}
	return *from, refusal, nil
}

// findPastPosition returns a position before the records of at most request.Age, and after the older ones. If a cursor
// from then would be refused by now, so is this one.
func (l *LogServer) findPastPosition(current *clustermap.Map, request *protocol.ReadChangesRequest, identity protocol.FeedIdentity) (protocol.FeedPosition, error) {
	now, err := l.term.ReadClusterTime()
	extent, cutoff := l.log.GetExtent(), now.Timestamp.Add(-request.Age)
	switch {
	case current.Buckets[request.Filter.Bucket].CreatedAt.After(cutoff):
		identity.BucketCreatedAt = 0
	case slices.ContainsFunc(append(slices.Clip(current.Shards), current.Control), func(group clustermap.Shard) bool { return group.Recovery.ReportedAt.After(cutoff) }):
		identity.Recoveries = -1
	case request.Age > l.limits.Age:
		return protocol.FeedPosition{Identity: identity}, err
	}
	distance := sort.Search(int(extent.End-extent.Start), func(distance int) bool {
		isRecent := true
		err = errors.Join(err, l.log.VisitRecords(extent.Start+uint64(distance), extent.End, func(record changelog.Record) bool {
			isRecent = record.AppendedAt >= cutoff.UnixMilli()
			return false
		}))
		return isRecent
	})
	return protocol.FeedPosition{Identity: identity, Offset: extent.Start + uint64(distance)}, err
}

// Read serves rpc.MethodReadChanges.
func (l *LogServer) Read(request *protocol.ReadChangesRequest) (response protocol.ReadChangesResponse, err error) {
	deadline := l.term.Now() + min(request.Wait, protocol.MaxChangeWait)
	response.Scope = request.Filter.Scope
	if response.Next, response.Refusal, err = l.findStart(request); err != nil || response.Refusal != "" {
		return response, err
	}
	page := pageReader{LogServer: l, request: request, response: &response, start: response.Next.Offset}
	if request.IsPositionOnly {
		if request.From != nil {
			page.checkOffset(response.Next.Offset)
		}
	} else if err = page.waitForChanges(deadline); err == nil && request.IsSynced && page.isAtEnd() {
		err = page.readSynced()
	}
	// A former leader may lack the end of the log.
	return response, l.term.ReadConfirmed(func() error { return err })
}

// pageReader fills one response.
type pageReader struct {
	*LogServer
	request *protocol.ReadChangesRequest
	// start is the offset of the page.
	start              uint64
	response           *protocol.ReadChangesResponse
	pageSize, scanSize int
}

func (p *pageReader) isAtEnd() bool { return !p.response.HasMore && p.response.Refusal == "" }

func (p *pageReader) waitForChanges(deadline time.Duration) error {
	for {
		updated, readAt := p.updated.Load(), p.term.Now()
		if err := p.readRecords(); err != nil || !p.isAtEnd() || len(p.response.Changes) > 0 || readAt >= deadline {
			return err
		}
		if !p.term.IsStopped() && !updated.Wait(context.Background(), p.term.Scheduler, deadline-readAt) {
			return nil
		}
		if err := p.term.Sleep(readAt + pollInterval - p.term.Now()); err != nil {
			return err
		}
	}
}

func (p *pageReader) readSynced() error {
	// Only a small page is held during the sync, for which any number of readers may wait.
	if p.pageSize > protocol.SmallPageSize {
		p.response.Changes, p.response.Next.Offset, p.pageSize, p.scanSize = nil, p.start, 0, 0
	}
	var done sched.Event
	var completeUntil int64
	p.term.Scheduler.Go(func() {
		completeUntil = p.syncShards()
		done.Set()
	})
	isDone := done.Wait(context.Background(), p.term.Scheduler, maxSyncWait)
	err := p.readRecords()
	if isDone && p.isAtEnd() {
		p.response.CompleteUntil = completeUntil
	}
	return err
}

// readRecords continues to the end of the log, or of the page.
func (p *pageReader) readRecords() error {
	start, end := p.response.Next.Offset, p.log.GetExtent().End
	defer p.checkOffset(start)
	if start >= end {
		return nil
	}
	slot := p.slots.selectScanSlot(end - start)
	if slot == p.slots.LongScans && end-start <= maxRecentScanSize {
		err := p.scanRecords(p.slots.RecentScans, end, func(record changelog.Record) bool {
			if p.pageSize > protocol.SmallPageSize {
				p.response.Next.Offset = record.Offset
				return false
			}
			return p.addRecord(record)
		})
		if err != nil || p.response.HasMore || p.response.Next.Offset == end {
			return err
		}
	}
	return p.scanRecords(slot, end, p.addRecord)
}

// scanRecords advances the page to end, unless visit sets an earlier offset.
func (p *pageReader) scanRecords(slot *sched.Semaphore, end uint64, visit func(changelog.Record) bool) error {
	return runInSlot(p.term, slot, func() error {
		start := p.response.Next.Offset
		p.response.Next.Offset = end
		return p.log.VisitRecords(start, end, visit)
	})
}

// addRecord returns false if the page ends before record.
func (p *pageReader) addRecord(record changelog.Record) bool {
	response := p.response
	if response.HasMore = p.pageSize > maxPageSize || p.scanSize > maxScanSize; !response.HasMore {
		changeCount := len(response.Changes)
		for _, change := range record.Changes {
			p.scanSize += change.GetSize()
			if restricted, isSelected := p.request.Filter.Restrict(change); isSelected {
				response.Changes, p.pageSize = append(response.Changes, restricted), p.pageSize+restricted.GetSize()
			}
		}
		if p.request.IsSmallPage && p.pageSize > protocol.SmallPageSize {
			response.Changes, response.HasMore = slices.Clone(response.Changes[:changeCount]), true
		}
	}
	if response.HasMore {
		response.Next.Offset = record.Offset
	}
	return !response.HasMore
}

// checkOffset refuses the request unless the log has all records from offset on.
func (p *pageReader) checkOffset(offset uint64) {
	if extent := p.log.GetExtent(); offset < extent.Start {
		p.response.Refusal = fmt.Sprintf("the cursor is too old; the feed keeps changes for %d days, and at most %v of them",
			p.limits.Age/(24*time.Hour), bytesize.Size(p.limits.Size))
	} else if offset > extent.End {
		p.response.Refusal = "the cursor is ahead of the feed, so it is of another copy of this cluster"
	}
}
