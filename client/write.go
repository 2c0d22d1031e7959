package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"stripeseal/internal/base/md5batch"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxBytesInFlight limits the contents that one batch has sent and not had answered.
	maxBytesInFlight = 4 * protocol.MaxDirectWriteBytes
	// Checksums are computed by one task for each checksumTaskBytes of a request.
	checksumTaskBytes    = 1 << 20
	maxChecksumTaskCount = 8
	// timeoutPerByte extends the timeout of a write, for capacity disks that give it 1 MB/s.
	timeoutPerByte = time.Microsecond
)

// Put stores a tile. Once it returns, the tile survives the loss of any two machines.
func (c *Client) Put(ctx context.Context, bucket string, source Tile) (Info, error) {
	result := &c.PutBatch(ctx, bucket, []Tile{source})[0]
	return result.Info, result.Err
}

// PutBatch stores tiles through staging, and returns one Result for each. It is not atomic. Tiles
// with the same key are applied in order.
func (c *Client) PutBatch(ctx context.Context, bucket string, tiles []Tile) []Result {
	return c.writeBatch(ctx, bucket, rpc.MethodWrite, protocol.MutationPut, tiles)
}

// Upload is PutBatch for bulk ingest: full stripes are sealed directly and skip staging. It is
// most efficient with tens of megabytes of one slide in each call. While too few nodes are up for a
// stripe, the tiles are staged.
func (c *Client) Upload(ctx context.Context, bucket string, tiles []Tile) []Result {
	return c.writeBatch(ctx, bucket, rpc.MethodWriteDirect, protocol.MutationPut, tiles)
}

// Delete removes a tile. It succeeds if the tile does not exist.
func (c *Client) Delete(ctx context.Context, bucket, key string) error {
	return c.DeleteIf(ctx, bucket, key, Condition{})
}

// DeleteIf removes a tile if condition holds.
func (c *Client) DeleteIf(ctx context.Context, bucket, key string, condition Condition) error {
	return c.writeBatch(ctx, bucket, rpc.MethodWrite, protocol.MutationDelete, []Tile{{Key: key, Condition: condition}})[0].Err
}

// DeleteBatch removes tiles, and returns one Result for each key. It is not atomic.
func (c *Client) DeleteBatch(ctx context.Context, bucket string, keys []string) []Result {
	tiles := make([]Tile, len(keys))
	for index, key := range keys {
		tiles[index].Key = key
	}
	return c.writeBatch(ctx, bucket, rpc.MethodWrite, protocol.MutationDelete, tiles)
}

// SetAttributes replaces the attributes and the modification time of an existing tile, if
// condition holds.
func (c *Client) SetAttributes(ctx context.Context, bucket, key string, attributes Attributes, condition Condition) (Info, error) {
	// The response has no size or MD5, so the write is conditional on those that Head returned.
	for deadline := c.scheduler.Now() + c.timeout; c.scheduler.Now() < deadline; {
		info, err := c.Head(ctx, bucket, key)
		if err != nil {
			return Info{}, err
		}
		limit := router.GetWriteOptions(ctx).ModificationLimit
		if condition.IfAbsent || (condition.IfMD5 != nil && *condition.IfMD5 != info.MD5) || limit != 0 && info.ModifiedAt.UnixMilli() > limit {
			return Info{}, ErrConditionFailed
		}
		if err := checkCapacityForManifest(&attributes); err != nil && info.manifest != nil {
			return Info{}, err
		}
		change := Tile{Key: key, Attributes: attributes, Condition: Condition{IfMD5: &info.MD5}}
		result := c.writeBatch(ctx, bucket, rpc.MethodWrite, protocol.MutationSetAttributes, []Tile{change})[0]
		if result.Err == nil {
			info.Attributes, info.ModifiedAt = attributes, result.Info.ModifiedAt
			return info, nil
		}
		if !errors.Is(result.Err, ErrConditionFailed) {
			return Info{}, result.Err
		}
	}
	return Info{}, newRefusal(ErrOverloaded, "concurrent writes kept changing the tile")
}

// mutationBatch is one call's mutations. Its slices are indexed by batchEntry.index.
type mutationBatch struct {
	bucket    string
	method    rpc.Method
	tiles     []Tile
	mutations []protocol.Mutation
	results   []Result
	// hasTicket means that every gateway must divide the batch into the same requests.
	hasTicket bool
}

func (c *Client) writeBatch(ctx context.Context, bucket string, method rpc.Method, kind protocol.MutationKind, tiles []Tile) []Result {
	options := router.GetWriteOptions(ctx)
	batch := &mutationBatch{bucket, method, tiles, make([]protocol.Mutation, len(tiles)), make([]Result, len(tiles)), options.Ticket != nil}
	entries := make([]batchEntry, 0, len(tiles))
	var verifiedMarkers []batchEntry
	maxTileSize, totalSize := c.GetMaxTileSize(), 0
	for index := range tiles {
		source, result := &tiles[index], &batch.results[index]
		result.Info.Key = source.Key
		if batch.mutations[index], result.Err = newMutation(kind, bucket, source, maxTileSize); result.Err == nil {
			result.Err = c.validateMarker(ctx, kind, source)
		}
		if result.Err != nil {
			continue
		}
		if entry := (batchEntry{index, tile.NewRoutingKey(bucket, source.Key)}); source.Condition.IfSlideVersion != "" {
			verifiedMarkers = append(verifiedMarkers, entry)
		} else {
			entries, totalSize = append(entries, entry), totalSize+len(source.Data)
		}
	}
	if !tile.IsInternalBucket(bucket) && options.IsCreateOnly {
		for index := range batch.mutations {
			batch.mutations[index].Protection = protocol.ProtectionCreateOnly
		}
	}
	if len(entries) > 1 && options.IsCopyDetectable() {
		for step, stepEntries := range splitByOccurrence(entries) {
			c.sendEntries(router.WithStep(ctx, uint64(step)), batch, stepEntries, totalSize)
		}
	} else {
		c.sendEntries(ctx, batch, entries, totalSize)
	}
	if len(verifiedMarkers) > 0 {
		c.sendVerifiedMarkers(ctx, batch, verifiedMarkers)
	}
	c.readUnchangedTimes(ctx, bucket, batch.results)
	return batch.results
}

// sendEntries sets the results of entries, whose contents have at most totalSize bytes.
func (c *Client) sendEntries(ctx context.Context, batch *mutationBatch, entries []batchEntry, totalSize int) {
	bucket := batch.bucket
	c.runBatch(ctx, bucket, entries, batch.results, func(shardBatches []shardBatch) {
		if len(shardBatches) > 1 && router.HasCaller(ctx) {
			sched.RunLimited(c.scheduler, len(shardBatches), maxParallelRequests, func(index int) {
				c.router.PrefetchFence(ctx, shardBatches[index].shard, bucket)
			})
		}
		if !tile.IsInternalBucket(bucket) {
			shardBatches = c.regroupByTicket(ctx, shardBatches)
		}
		sequences := batch.planRequests(shardBatches, c.router.GetMaxDirectWriteSize())
		limit := min(max(maxBytesInFlight*len(sequences)/(totalSize+1), 1), maxParallelRequests)
		sched.RunLimited(c.scheduler, len(sequences), limit, func(index int) {
			_ = c.sendSequence(ctx, batch, sequences[index]) // The results have the error.
		})
	})
}

// readUnchangedTimes gives each put that has kept an equal tile the time of that tile, or the zero time if it cannot be read.
func (c *Client) readUnchangedTimes(ctx context.Context, bucket string, results []Result) {
	var keys []string
	var infos []*Info
	for index := range results {
		if result := &results[index]; result.isUnchanged {
			keys, infos = append(keys, result.Info.Key), append(infos, &result.Info)
		}
	}
	if len(keys) == 0 {
		return
	}
	for index, stored := range c.HeadBatch(ctx, bucket, keys) {
		if infos[index].ModifiedAt = (time.Time{}); stored.Err == nil && stored.Info.MD5 == infos[index].MD5 {
			infos[index].ModifiedAt = stored.Info.ModifiedAt
		}
	}
}

// sendSequence sends requests in order and sets their results. It returns the last error. A direct
// write that cannot be sealed is staged.
func (c *Client) sendSequence(ctx context.Context, batch *mutationBatch, requests []shardBatch) (err error) {
	for _, request := range requests {
		// A request that will be repeated must not be overtaken by the rest of its sequence.
		// An object needs all of its pieces, so each further one would only add its timeout.
		if isSkipped := errors.Is(err, errWrongShard) || errors.Is(err, ErrUnavailable) && tile.IsInternalBucket(batch.bucket); !isSkipped {
			err = c.sendMutations(ctx, batch, request)
		}
		switch {
		case errors.Is(err, errCannotSeal) && batch.method == rpc.MethodWriteDirect:
			staged := *batch
			staged.method = rpc.MethodWrite
			err = c.sendInParts(ctx, &staged, request, protocol.MaxWriteBytes)
		case errors.Is(err, router.ErrWriteTooLarge):
			err = c.sendInParts(ctx, batch, request, c.router.GetMaxDirectWriteSize())
		case err != nil:
			failEntries(request.entries, batch.results, err)
		}
	}
	return err
}

// sendInParts is sendSequence for a request that had no effect, in requests of up to maxContentBytes.
func (c *Client) sendInParts(ctx context.Context, batch *mutationBatch, request shardBatch, maxContentBytes int) error {
	return c.sendSequence(ctx, batch, slices.Concat(batch.planRequests([]shardBatch{request}, maxContentBytes)...))
}

// newMutation validates source. It leaves the checksums unset.
func newMutation(kind protocol.MutationKind, bucket string, source *Tile, maxTileSize int) (protocol.Mutation, error) {
	mutation := protocol.Mutation{Kind: kind, Key: source.Key, Data: source.Data, CompletesNoSlide: source.CompletesNoSlide}
	mutation.Info = tile.Info{Size: len(source.Data), Attributes: appendAttributes(source.manifest.appendTo(nil), &source.Attributes)}
	if !source.ModifiedAt.IsZero() {
		mutation.IsBackdated, mutation.Info.ModifiedAt = true, source.ModifiedAt.UnixMilli()
	}
	switch condition := source.Condition; {
	case mutation.Info.ModifiedAt < 0:
		return mutation, fmt.Errorf("%w: ModifiedAt %v is before 1970", ErrInvalid, source.ModifiedAt)
	case len(source.Data) > maxTileSize:
		return mutation, fmt.Errorf("%w: %w: it has %d bytes, and the limit is %d", ErrInvalid, ErrTooLarge, len(source.Data), maxTileSize)
	case len(mutation.Info.Attributes) > tile.MaxAttributesSize:
		return mutation, fmt.Errorf("%w: attributes have %d bytes, and the limit is %d", ErrInvalid, len(mutation.Info.Attributes), tile.MaxAttributesSize)
	// An earlier release stored such keys, so they can still be read and deleted.
	case kind == protocol.MutationPut && !utf8.ValidString(source.Key) && !tile.IsInternalBucket(bucket):
		return mutation, fmt.Errorf("%w: the key is not valid UTF-8", ErrInvalid)
	case condition.IfAbsent && condition.IfMD5 != nil:
		return mutation, fmt.Errorf("%w: a Condition has both IfAbsent and IfMD5", ErrInvalid)
	case condition.IfAbsent:
		mutation.Condition = protocol.ConditionAbsent
	case condition.IfMD5 != nil:
		mutation.Condition, mutation.ExpectedMD5 = protocol.ConditionMD5, *condition.IfMD5
	}
	return mutation, validateKey(bucket, source.Key)
}

// sendMutations sends one request. Unless it fails as a whole, it sets the results of its entries.
func (c *Client) sendMutations(ctx context.Context, batch *mutationBatch, part shardBatch) error {
	mutations, size := batch.selectMutations(part.entries)
	hasChecksums := false
	write := router.Write{
		Shard:         part.shard,
		Method:        batch.method,
		Bucket:        batch.bucket,
		Timeout:       c.timeout + time.Duration(size)*timeoutPerByte,
		Size:          size,
		MutationCount: len(mutations),
		Encode: func(id protocol.RequestID, fence protocol.Fence) [][]byte {
			// A request that is refused unsent must not take processor time from those in flight.
			if !hasChecksums {
				c.computeChecksums(batch, mutations, part.entries, size)
				hasChecksums = true
			}
			request := protocol.WriteRequest{ID: id, Fence: fence, Bucket: batch.bucket, Mutations: mutations}
			return request.Encode()
		},
	}
	var response protocol.WriteResponse
	reader, err := c.router.WriteMutations(ctx, write, mutations)
	if err := decodeWriteResponse(write, reader, err, &response); err != nil {
		return err
	}
	if len(response.Outcomes) != 0 && len(response.Outcomes) != len(mutations) {
		return fmt.Errorf("%w: shard %d sent %d outcomes for %d mutations", ErrUnknownOutcome, part.shard, len(response.Outcomes), len(mutations))
	}
	hasRetention := c.maps.GetMap().Buckets[batch.bucket].Policy.Retention > 0
	for index, entry := range part.entries {
		result := &batch.results[entry.index]
		mutations[index].IsBackdated = mutations[index].IsBackdated && !hasRetention
		if result.Err = nil; len(response.Outcomes) > 0 {
			result.Err = convertWriteOutcome(response.Outcomes[index], &response.Denials)
			result.isUnchanged = response.Outcomes[index] == protocol.OutcomeUnchanged
		}
		if result.Err == nil {
			result.Info.Size, result.Info.MD5 = mutations[index].Info.Size, mutations[index].Info.MD5
			result.Info.ModifiedAt, result.Info.Attributes = convertTime(mutations[index].GetModifiedAt(response.ModifiedAt)), batch.tiles[entry.index].Attributes
			result.Info.setManifest(batch.tiles[entry.index].manifest)
		}
	}
	return nil
}

// selectMutations returns a copy of the mutations of entries, and their total size.
func (b *mutationBatch) selectMutations(entries []batchEntry) ([]protocol.Mutation, int) {
	mutations, size := make([]protocol.Mutation, len(entries)), 0
	for index, entry := range entries {
		mutations[index] = b.mutations[entry.index]
		size += len(mutations[index].Data)
	}
	return mutations, size
}

// computeChecksums is batch.setChecksums in parallel tasks, for mutations of size bytes.
func (c *Client) computeChecksums(batch *mutationBatch, mutations []protocol.Mutation, entries []batchEntry, size int) {
	taskCount := min(size/checksumTaskBytes+1, maxChecksumTaskCount)
	sched.RunParallel(c.scheduler, taskCount, func(task int) {
		start, end := task*len(entries)/taskCount, (task+1)*len(entries)/taskCount
		batch.setChecksums(mutations[start:end], entries[start:end])
	})
}

// setChecksums sets the checksum and the MD5 of each put. mutations and entries correspond.
func (b *mutationBatch) setChecksums(mutations []protocol.Mutation, entries []batchEntry) {
	var jobs []md5batch.Job
	for index := range mutations {
		mutation := &mutations[index]
		if mutation.Kind != protocol.MutationPut {
			continue
		}
		mutation.Info.Checksum = wire.Checksum(mutation.Data)
		if known := b.tiles[entries[index].index].MD5; known != nil {
			mutation.Info.MD5 = *known
		} else {
			jobs = append(jobs, md5batch.Job{Data: mutation.Data, Digest: &mutation.Info.MD5})
		}
	}
	md5batch.ComputeDigests(jobs)
}

// convertWriteOutcome takes the message of a denial from denials.
func convertWriteOutcome(outcome protocol.Outcome, denials *[]string) error {
	switch outcome {
	case protocol.OutcomeOK, protocol.OutcomeUnchanged:
		return nil
	case protocol.OutcomeCreateOnly, protocol.OutcomeLegalHold:
		message := (*denials)[0]
		*denials = (*denials)[1:]
		return denial(message)
	case protocol.OutcomeUnavailable:
		return newRefusal(ErrUnavailable, "too few nodes confirm the content of the key's present tile, on which the write depends")
	case protocol.OutcomeDeferred:
		return errWrongShard // runBatch sends the mutation again.
	case protocol.OutcomeNotFound:
		return ErrNotFound
	case protocol.OutcomeConditionFailed:
		return ErrConditionFailed
	default:
		return fmt.Errorf("%w: unexpected outcome %d", ErrUnknownOutcome, outcome)
	}
}
