package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
)

// A key that the source lacks may have been renamed. So its delete waits until every partition has tried the puts from
// before it was found absent, and for as long as one that has failed has its content.

// Each pass finds the names that have replaced those of the previous one before it could copy them.
const (
	// A delete waits for cleanPassCount consecutive passes without a missed name. The delete of a name that one pass has
	// missed may be in the changes of the next.
	cleanPassCount = 2
	// Temporary files look like a tile that is renamed forever. So the wait ends after both fastPassCount passes and
	// maxRenameWaitFactor intervals. The passes after those have a delay.
	fastPassCount, maxRenameWaitFactor = 8, 4
	maxPassDelay                       = 250 * time.Millisecond
)

var errNewNameFailed = fmt.Errorf("%w: the copy of a tile with the same content, which may be its new name, has failed", errWaiting)

// tileContent identifies what a rename preserves.
type tileContent struct {
	size int
	etag string
}

// The ETag of a multipart object says nothing about that of its copy. These stand for such a put, and for any put.
const multipartETag, anyETag = "multipart", "any"

// namedContent is a tileContent with the last element of its key.
type namedContent struct {
	tileContent
	baseName string
}

// uncopiedPuts describes the tiles of the source that the destination lacks.
type uncopiedPuts struct {
	counts map[tileContent]int
	names  map[namedContent]bool
}

// reserveOldName reports whether the delete of stored must wait. Of tiles that equal a put only in their content, like
// blank ones, it selects one for each put, so that the deletes of the others can free the space for it.
func (p *uncopiedPuts) reserveOldName(key string, stored *client.Info) bool {
	etags := []string{formatETag(stored.MD5, 0), multipartETag, formatETag(tile.LostMD5, 0)}
	if stored.GetPartCount() > 0 {
		etags = []string{anyETag}
	}
	for _, etag := range etags {
		if content := (tileContent{stored.Size, etag}); p.counts[content] > 0 || p.names[namedContent{content, path.Base(key)}] {
			p.counts[content]--
			return true
		}
	}
	return false
}

// backlog has the uncopied puts of one partition: each is in ranges, or follows cursor.
type backlog struct {
	cursor string
	ranges []tile.SlideRange
}

// deleteUnlessRenamed leaves those of keys pending whose new name the destination may lack. While a partition is
// behind, a scan is repeated instead, because the deletes of pending keys count toward a suspension.
func (r *round) deleteUnlessRenamed(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	err := r.waitForNewNames(ctx, keys)
	if errors.Is(err, errPartitionBehind) && r.scan == nil {
		for _, key := range keys {
			r.addFailure(key, err)
		}
		return nil
	} else if err == nil && len(r.later.uncopied.names) > 0 {
		keys, err = r.excludeOldNames(ctx, keys)
	}
	if err != nil {
		return err
	}
	// A tile can get its old name back during the wait. A later round has that change, and any further delete.
	keys = slices.DeleteFunc(keys, r.later.listed.contains)
	if slices.ContainsFunc(keys, func(key string) bool { return !r.ownsKey(key) }) {
		return r.deleteSharedKeys(ctx, keys)
	}
	return r.deleteKeys(ctx, keys)
}

// waitForNewNames follows copyLaterChanges, and sets laterChanges.uncopied. The keys that were absent at one time share a wait.
func (r *round) waitForNewNames(ctx context.Context, keys []string) error {
	later, startedAt := &r.later, time.Now()
	absentAt := later.firstReadUntil
	if slices.ContainsFunc(keys, later.mayHaveChanged) {
		absentAt = later.countedReadUntil
	}
	if absentAt.IsZero() {
		return errPartitionBehind
	} else if !absentAt.After(later.checkedUntil) {
		return nil
	}
	uncopied := uncopiedPuts{counts: map[tileContent]int{}, names: map[namedContent]bool{}}
	for pass, cleanCount, required := 0, 0, absentAt; cleanCount < cleanPassCount; pass++ {
		if pass >= fastPassCount && time.Since(startedAt) >= maxRenameWaitFactor*r.Interval {
			break
		} else if pass >= fastPassCount {
			time.Sleep(min(r.Interval/partitionPollCount, maxPassDelay))
		}
		if pass > 0 {
			if err := r.copyLaterChanges(ctx); err != nil {
				return err
			}
			required = later.lastReadUntil
		}
		if err := r.waitForPartitions(ctx, required); err != nil {
			return err
		} else if err := r.addUncopiedPuts(ctx, &uncopied); err != nil {
			return err
		}
		if cleanCount++; r.sumMissedNames() != later.missedNameCount {
			cleanCount, later.missedNameCount = 0, r.sumMissedNames()
		}
	}
	later.checkedUntil, later.uncopied, later.firstWait = absentAt, uncopied, cmp.Or(later.firstWait, time.Since(startedAt))
	return nil
}

// excludeOldNames returns the keys that may be deleted, and leaves the others pending.
func (r *round) excludeOldNames(ctx context.Context, keys []string) (others []string, err error) {
	for batch := range slices.Chunk(keys, s3client.MaxBatchKeyCount) {
		for index, stored := range r.importer.headDestination(ctx, r.getRelativeKeys(batch)) {
			switch key := batch[index]; {
			case stored.Err != nil && !isTileError(stored.Err):
				return nil, fmt.Errorf("look up %q in the destination: %w", r.importer.getDestinationName(key), stored.Err)
			case stored.Err == nil && r.later.uncopied.reserveOldName(key, &stored.Info):
				r.addFailure(key, errNewNameFailed)
			default:
				others = append(others, key)
			}
		}
	}
	return others, nil
}

// addUncopiedPuts adds those of each partition that has a failed put.
func (r *round) addUncopiedPuts(ctx context.Context, uncopied *uncopiedPuts) error {
	counts, failed := map[tileContent]int{}, r.getSummary().FailedPutPartitions
	for index := range max(r.Partition.Count, 1) {
		if isOwn := index == r.Partition.Index; isOwn && !r.progress.HasFailedPut || !isOwn && !slices.Contains(failed, index+1) {
			delete(r.backlogs, index)
			continue
		}
		pending, err := r.readBacklog(ctx, index)
		if err != nil {
			return err
		}
		ranges, err := r.findUncopiedRanges(ctx, pending.ranges, func(listed s3client.Entry) {
			etag := listed.ETag
			if partCount, _ := parseETag(etag); partCount > 0 {
				etag = multipartETag
			}
			for _, content := range []tileContent{{listed.Size, etag}, {listed.Size, anyETag}} {
				counts[content]++
				uncopied.counts[content], uncopied.names[namedContent{content, path.Base(listed.Key)}] = max(uncopied.counts[content], counts[content]), true
			}
		})
		if err != nil {
			return err
		}
		pending.ranges = ranges
	}
	return nil
}

// readBacklog advances the backlog of the partition with index to the end of the feed. If that takes longer than
// Follow.Interval, it returns errPartitionBehind, and the next call continues.
func (r *round) readBacklog(ctx context.Context, index int) (*backlog, error) {
	if r.backlogs[index] == nil {
		stored := r.getFinishedProgress()
		if index != r.Partition.Index {
			var err error
			if stored, err = r.readPartitionProgress(ctx, index); err != nil {
				return nil, err
			}
		}
		r.backlogs[index] = &backlog{cursor: stored.Cursor}
	}
	pending := r.backlogs[index]
	for deadline := time.Now().Add(r.Interval); time.Now().Before(deadline); {
		page, _, err := r.readPartitionChanges(ctx, index, pending.cursor)
		if errors.Is(err, client.ErrCursorExpired) {
			delete(r.backlogs, index) // The partition's own rounds handle the refusal.
			break
		} else if err != nil {
			return nil, err
		}
		ranges, err := r.findUncopiedRanges(ctx, r.getPutRanges(page.Changes), func(s3client.Entry) {})
		if err != nil {
			return nil, err
		}
		if pending.cursor, pending.ranges = page.Cursor, append(pending.ranges, ranges...); !page.HasMore {
			return pending, nil
		}
	}
	return nil, errPartitionBehind
}

// findUncopiedRanges visits the source's tiles in ranges whose content the destination lacks, apart from markers, and
// returns ranges around them. It writes nothing.
func (r *round) findUncopiedRanges(ctx context.Context, ranges []tile.SlideRange, visit func(s3client.Entry)) ([]tile.SlideRange, error) {
	bounds := map[string]client.KeyRange{}
	for entries, err := range r.importer.listChangedObjects(ctx, slices.Clone(ranges), keySet{}) {
		if err != nil {
			return nil, err
		}
		copies, err := r.importer.planCopies(ctx, slices.DeleteFunc(entries, func(entry s3client.Entry) bool { return tile.IsCompletionMarker(entry.Key) }))
		if err != nil {
			return nil, err
		}
		for _, planned := range copies {
			// Under a hold or a retention, the copy of an equal put keeps its time for good.
			if key, locality := planned.listed.Key, tile.GetLocalityPrefix(planned.listed.Key); !planned.hasContent {
				bounds[locality] = client.KeyRange{First: min(cmp.Or(bounds[locality].First, key), key), Last: max(bounds[locality].Last, key)}
				visit(planned.listed)
			}
		}
	}
	uncopied := r.newRangeSet()
	for locality, keys := range bounds {
		uncopied.addRange(locality, keys.First, keys.Last)
	}
	return uncopied.ranges, nil
}
