package jobs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// rewriteSegments relocates all live tiles of reserved segments, which leaves them wholly dead.
func (r *relocator) rewriteSegments(records []state.SegmentRecord, cause device.Cause) error {
	var sources []segmentTiles
	var tables []state.SegmentRecord
	for _, record := range records {
		if checkpoint.IsPart(record.Layout.ID) {
			r.runner.lock()
			r.requestBase(record.Layout.ID)
			r.runner.unlock()
			return fmt.Errorf("segment %v waits for a new checkpoint", record.Layout.ID)
		}
		if record.Layout.ID.IsListingTable() {
			tables = append(tables, record)
			continue
		}
		tiles, err := r.listSealedTiles(record.Layout, cause)
		if err != nil {
			return err
		}
		sources = append(sources, segmentTiles{record.Layout, tiles})
	}
	if err := r.rewriteTables(tables, cause); err != nil || len(sources) == 0 {
		return err
	}
	return r.rewriteTiles(sources, cause)
}

// segmentTiles is live tiles of one segment, without their data.
type segmentTiles struct {
	layout *segment.Layout
	tiles  []*liveTile
}

func (r *relocator) rewriteTiles(sources []segmentTiles, cause device.Cause) error {
	release, err := r.expandTiles(sources, cause)
	defer release()
	if err != nil {
		return err
	}
	var survivors []*liveTile
	var reads []stripe.TileRead
	for _, source := range sources {
		for _, survivor := range source.tiles {
			reads = append(reads, stripe.TileRead{Layout: source.layout, Offset: survivor.source.Offset, Size: survivor.size, Checksum: survivor.checksum})
		}
		survivors = append(survivors, source.tiles...)
	}
	size := int64(sumSizes(survivors))
	r.term.BackgroundMemory.Acquire(context.Background(), size, sched.Forever)
	defer r.term.BackgroundMemory.Release(size)
	r.term.Stripes.ReadBackground(reads, cause)
	var readErr error
	for index, read := range reads {
		if read.Err != nil {
			r.chunks.recordReadFailure(read.Layout.ID)
			readErr = fmt.Errorf("read segment %v: %w", read.Layout.ID, read.Err)
		}
		survivors[index].data = read.Data
	}
	if readErr != nil {
		return readErr
	}
	rest, err := r.rewriteIntoStripes(survivors, cause)
	if err != nil {
		return err
	}
	r.node.Budget.restagedBytes.Add(int64(sumSizes(rest)))
	return r.restageTiles(rest, cause)
}

// listSealedTiles returns the live tiles of a segment, in offset order and without their data.
func (r *relocator) listSealedTiles(layout *segment.Layout, cause device.Cause) ([]*liveTile, error) {
	directory, err := r.term.Stripes.ReadDirectory(layout, cause)
	if err != nil {
		r.chunks.recordReadFailure(layout.ID)
		return nil, fmt.Errorf("read directory of segment %v: %w", layout.ID, err)
	}
	var tiles []*liveTile
	err = r.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) { tiles = findLiveMembers(index, layout.ID, directory) })
	if err == nil && len(tiles) == 0 && r.getLiveBytes(layout) > 0 {
		err = errors.New("segment has live bytes, but the index refers to no tile of its directory")
	}
	return tiles, err
}

// getLiveBytes counts a segment as wholly live if its record cannot be read.
func (r *relocator) getLiveBytes(layout *segment.Layout) int {
	r.state.RLock()
	defer r.state.RUnlock()
	current, err := r.state.FindSegment(layout.ID)
	if err != nil {
		return layout.TileBytes
	}
	if current != nil {
		return current.LiveBytes
	}
	return 0
}

// expandTiles expands the indexed tiles of sources, which a relocation skips, and sets their details. It removes the
// tiles that have changed. They are not indexed again until release is called, which is never nil.
func (r *relocator) expandTiles(sources []segmentTiles, cause device.Cause) (release func(), err error) {
	var keys []tile.RoutingKey
	for _, source := range sources {
		for _, moved := range source.tiles {
			keys = append(keys, moved.getRecordKey())
		}
	}
	slices.Sort(keys)
	release = r.Details.PinKeys(keys)
	records, err := r.Details.Expand(keys, details.Access{Cause: cause})
	for index := range sources {
		if err != nil {
			r.chunks.recordFailure(sources[index].layout.ID)
			continue
		}
		sources[index].tiles = slices.DeleteFunc(sources[index].tiles, func(moved *liveTile) bool {
			position, _ := slices.BinarySearch(keys, moved.getRecordKey())
			current := &records[position]
			isUnchanged := current.Exists && current.Entry.Location.IsSameAs(moved.source)
			moved.info, moved.checksum = current.Entry.Info, current.Entry.Info.Checksum
			return !isUnchanged
		})
	}
	return release, err
}
