package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// maxDeleteKeyBytes bounds the keys that wait in memory for their delete.
const maxDeleteKeyBytes = 64 << 20

// deleteError is the failure of one delete.
type deleteError struct{ error }

func (e deleteError) Unwrap() error { return e.error }

func getNoUnreadable() (map[string]*clustermap.LegalHold, error) { return nil, nil }

// deleteAbsentTiles follows a copy pass whose listing was complete. It deletes a tile only if a second listing
// lacks it, and a read of its key then confirms that. A listing that is unsorted, or that silently omits keys,
// therefore costs only reads.
func (i *bucketImporter) deleteAbsentTiles(ctx context.Context) error {
	if err := i.checkDeletesAllowed(ctx); err != nil {
		return err
	}
	source := listRelativeKeys(i.listSource(ctx), i.SourceLocation.Prefix)
	destination := listRelativeKeys(i.listDestination(ctx), i.Destination.Prefix)
	var absentKeys []string
	keyBytes := 0
	for keys, err := range subtractKeys(destination, source, s3client.MaxBatchKeyCount) {
		if err == nil {
			keys, err = i.selectAbsent(ctx, keys)
		}
		if err != nil {
			return err
		}
		for _, key := range keys {
			absentKeys, keyBytes = append(absentKeys, key), keyBytes+len(i.Destination.Prefix)+len(key)
		}
		if keyBytes >= maxDeleteKeyBytes {
			if err := i.deleteAfterCopy(ctx, absentKeys); err != nil {
				return err
			}
			absentKeys, keyBytes = nil, 0
		}
	}
	return i.deleteAfterCopy(ctx, absentKeys)
}

func (i *bucketImporter) checkDeletesAllowed(ctx context.Context) error {
	// A failed tile may be the new name of one that would be deleted.
	if count := i.Summary.FailureCount - i.failedDeleteCount.Load(); count > 0 && i.Summary.DeletedCount > 0 {
		return fmt.Errorf("the deletes were stopped, because %d tiles were not imported", count)
	} else if count > 0 {
		return fmt.Errorf("nothing was deleted, because %d tiles were not imported", count)
	}
	return i.checkSource(ctx)
}

// deleteAfterCopy takes keys that the source lacks already. One of them may have been renamed to a key that the
// last copy pass had passed by then, so another pass comes first.
func (i *bucketImporter) deleteAfterCopy(ctx context.Context, relativeKeys []string) error {
	if len(relativeKeys) > 0 && i.OnDryRun == nil {
		if err := i.copyChanges(ctx, relativeKeys); err != nil {
			return err
		}
		if err := i.checkDeletesAllowed(ctx); err != nil {
			return err
		}
	}
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(batchConcurrency)
	for keys := range slices.Chunk(relativeKeys, s3client.MaxBatchKeyCount) {
		deletes.Go(func() error { return i.deleteIfAbsent(ctx, keys) })
	}
	return deletes.Wait()
}

// copyChanges repeats copyObjects, without counting a skipped object or restoring an unreadable one again.
func (i *bucketImporter) copyChanges(ctx context.Context, absentKeys []string) error {
	listObjects := i.listSource
	if i.Partition.Count > 1 {
		sizes, err := i.readSizes(ctx, absentKeys)
		if err != nil {
			return err
		}
		listObjects = func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
			return i.listRenameCandidates(ctx, sizes)
		}
	}
	return i.repeatPass(func() error { return i.copyAllButMarkers(ctx, listObjects, i.queueMarker) })
}

// headDestination returns the result of each of relativeKeys in the destination.
func (i *bucketImporter) headDestination(ctx context.Context, relativeKeys []string) []client.Result {
	keys := make([]string, len(relativeKeys))
	for index, key := range relativeKeys {
		keys[index] = i.Destination.Prefix + key
	}
	return retryingLister{i.store}.HeadBatch(ctx, i.Destination.Bucket, keys)
}

// readSizes returns the set of the sizes that relativeKeys have in the destination.
func (i *bucketImporter) readSizes(ctx context.Context, relativeKeys []string) (map[int]bool, error) {
	sizes := map[int]bool{}
	for batch := range slices.Chunk(relativeKeys, s3client.MaxBatchKeyCount) {
		for index, result := range i.headDestination(ctx, batch) {
			if result.Err == nil {
				sizes[result.Info.Size] = true
			} else if !errors.Is(result.Err, client.ErrNotFound) {
				return nil, fmt.Errorf("look up %q in the destination: %w", i.Destination.Prefix+batch[index], result.Err)
			}
		}
	}
	return sizes, nil
}

// listRenameCandidates yields the source's objects that have one of sizes or are not known to be in the destination, also
// those of other partitions, whose processes may have finished. An overwrite before a rename changes the size.
func (i *bucketImporter) listRenameCandidates(ctx context.Context, sizes map[int]bool) iter.Seq2[[]s3client.Entry, error] {
	return func(yield func([]s3client.Entry, error) bool) {
		for entries, err := range i.listPartition(ctx, Partition{}) {
			keys := make([]string, len(entries))
			for index, entry := range entries {
				keys[index] = entry.Key[len(i.SourceLocation.Prefix):]
			}
			var candidates []s3client.Entry
			for index, result := range i.headDestination(ctx, keys) {
				if result.Err != nil || sizes[entries[index].Size] {
					candidates = append(candidates, entries[index])
				}
			}
			if !yield(candidates, err) {
				return
			}
		}
	}
}

func (i *bucketImporter) listDestination(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
	findKey := func(key string) (*s3client.Entry, error) { return i.findDestinationKey(ctx, key) }
	listPages := func(prefix, delimiter string) iter.Seq2[[]s3client.Entry, error] {
		return func(yield func([]s3client.Entry, error) bool) {
			for options := (client.ListOptions{Prefix: prefix, Delimiter: delimiter}); ; {
				page, err := i.listDestinationPage(ctx, options)
				var entries []s3client.Entry
				for _, info := range page.Tiles {
					entries = append(entries, s3client.Entry{Key: info.Key})
				}
				for _, common := range page.CommonPrefixes {
					entries = append(entries, s3client.Entry{Key: common, IsCommonPrefix: true})
				}
				s3client.SortEntries(entries)
				options.StartAfter = page.NextStartAfter
				if !yield(entries, err) || options.StartAfter == "" {
					return
				}
			}
		}
	}
	return i.Partition.listScope(tile.Scope(i.Destination.Prefix), findKey, listPages)
}

func (i *bucketImporter) findDestinationKey(ctx context.Context, key string) (*s3client.Entry, error) {
	switch err := (retryingLister{i.store}).HeadBatch(ctx, i.Destination.Bucket, []string{key})[0].Err; {
	case err == nil:
		return &s3client.Entry{Key: key}, nil
	case errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoSuchBucket) && i.OnDryRun != nil:
		return nil, nil
	default:
		return nil, fmt.Errorf("look up %q in the destination: %w", key, err)
	}
}

func (i *bucketImporter) listDestinationPage(ctx context.Context, options client.ListOptions) (page client.ListPage, err error) {
	page, err = retryingLister{i.store}.List(ctx, i.Destination.Bucket, options)
	if err == nil || errors.Is(err, client.ErrNoSuchBucket) && i.OnDryRun != nil {
		return page, nil
	}
	return page, fmt.Errorf("list the destination bucket %q: %w", i.Destination.Bucket, err)
}

func listRelativeKeys(pages iter.Seq2[[]s3client.Entry, error], prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for entries, err := range pages {
			if err != nil {
				yield("", err)
				return
			}
			if slices.ContainsFunc(entries, func(entry s3client.Entry) bool { return !yield(entry.Key[len(prefix):], nil) }) {
				return
			}
		}
	}
}

// subtractKeys yields batches of all keys that others lacks, and ends with the first error of either.
// If others is not sorted, it also yields some keys that others has.
func subtractKeys(keys, others iter.Seq2[string, error], batchSize int) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		getNextOther, stop := iter.Pull2(others)
		defer stop()
		other, otherError, hasOther := getNextOther()
		var batch []string
		for key, err := range keys {
			for hasOther && otherError == nil && other < key {
				other, otherError, hasOther = getNextOther()
			}
			if err = errors.Join(err, otherError); err != nil {
				yield(nil, err)
				return
			}
			if !hasOther || other != key {
				batch = append(batch, key)
			}
			if len(batch) == batchSize {
				if !yield(batch, nil) {
					return
				}
				batch = nil
			}
		}
		if len(batch) > 0 {
			yield(batch, nil)
		}
	}
}

func (i *bucketImporter) deleteIfAbsent(ctx context.Context, relativeKeys []string) error {
	keys, err := i.selectAbsent(ctx, relativeKeys)
	if err != nil {
		return err
	}
	_, err = i.deleteTiles(ctx, keys)
	return err
}

// deleteTiles returns how many of relativeKeys it has deleted or may have, also with an error.
func (i *bucketImporter) deleteTiles(ctx context.Context, relativeKeys []string) (possibleCount int, failure error) {
	keys := make([]string, len(relativeKeys))
	for index, key := range relativeKeys {
		keys[index] = i.Destination.Prefix + key
	}
	results := make([]client.Result, len(keys))
	if i.OnDryRun == nil && len(keys) > 0 {
		results, _ = runWithRetries(ctx, keys, func(keys []string) []client.Result { return i.store.DeleteBatch(ctx, i.Destination.Bucket, keys) })
	}
	for index, result := range results {
		if result.Err == nil || errors.Is(result.Err, client.ErrUnknownOutcome) {
			possibleCount++
		}
		switch {
		case result.Err == nil:
			if i.AddSummary(progress.Summary{DeletedCount: 1}); i.OnDryRun != nil {
				i.OnDryRun("delete", keys[index])
			}
		case isFatalWriteError(result.Err) || client.IsTransient(result.Err) || ctx.Err() != nil:
			failure = cmp.Or(failure, fmt.Errorf("delete %q: %w", keys[index], result.Err))
		default:
			i.failedDeleteCount.Add(1)
			i.AddFailure(keys[index], deleteError{fmt.Errorf("delete: %w", result.Err)})
		}
	}
	return possibleCount, failure
}

// selectAbsent returns those of relativeKeys that a read does not find in the source.
func (i *bucketImporter) selectAbsent(ctx context.Context, relativeKeys []string) ([]string, error) {
	// No key of the source corresponds to the directory marker of the destination's prefix.
	relativeKeys = slices.DeleteFunc(relativeKeys, func(key string) bool { return i.SourceLocation.Prefix+key == "" })
	sourceKeys := make([]string, len(relativeKeys))
	for index, key := range relativeKeys {
		sourceKeys[index] = i.SourceLocation.Prefix + key
	}
	isAbsent := i.Source.FindAbsent(ctx, sourceKeys)
	reads, readContext := errgroup.WithContext(ctx)
	for index, key := range sourceKeys {
		if isAbsent[index] {
			continue
		}
		startLimited(readContext, reads, i.requests, 1, func() (err error) {
			if isAbsent[index], err = i.Source.IsAbsent(readContext, key); err != nil {
				return fmt.Errorf("confirm that the source lacks %q: %w", key, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var keys []string
	for index, key := range relativeKeys {
		if isAbsent[index] {
			keys = append(keys, key)
		}
	}
	return keys, ctx.Err()
}
