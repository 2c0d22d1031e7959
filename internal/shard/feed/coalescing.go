package feed

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// One commit of a coalescing reads one of coalescingDivisor parts of LogLimits.OutboxSize. One pass remembers a slide
// for each bytesPerPassSlide of that size.
const coalescingDivisor, bytesPerPassSlide = 32, 64

// backlog measures the unpublished changes of an outbox, in bytes of their keys.
type backlog struct {
	// size is that of the entries after publishedIndex, through lastIndex.
	publishedIndex, lastIndex uint64
	size                      int
	// coalescedSize is what the last coalescing has left.
	coalescedSize int
}

// measureBacklog reads only the new records, unless some were published since its last call. It also reports their
// changes of images' parts, because a failing publication reads only the first maxBatchBytes.
func (p *Publisher) measureBacklog() error {
	measured := p.backlog
	if publishedIndex := p.publishedIndex.Load(); publishedIndex != measured.publishedIndex {
		measured.publishedIndex, measured.lastIndex, measured.size = publishedIndex, publishedIndex, 0
	}
	lastIndex := max(p.outbox.GetLastIndex(), measured.lastIndex)
	var unpublished batch
	_, err := p.outbox.VisitChanges(measured.lastIndex+1, lastIndex, math.MaxInt, func(change tileindex.Change) {
		measured.size += len(change.Key)
		unpublished.addImageChanges(change)
	})
	if err == nil {
		p.images.addChanges(unpublished.changedImages)
		measured.lastIndex, measured.coalescedSize = lastIndex, min(measured.coalescedSize, measured.size)
		p.backlog = measured
	}
	return err
}

// limitBacklog bounds an outbox whose publication fails or lags. What remains is one change for each slide that
// exists, and at most half of LogLimits.OutboxSize for deleted ones. It runs again when that has doubled.
func (p *Publisher) limitBacklog() error {
	if !p.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return nil
	}
	if err := p.measureBacklog(); err != nil || p.backlog.size <= p.maxBacklogSize+2*p.backlog.coalescedSize {
		return err
	}
	if err := p.coalesceOutbox(); err != nil {
		return err
	}
	p.backlog = backlog{coalescedSize: math.MaxInt}
	return p.measureBacklog()
}

// coalescing keeps the first change of each slide, for all of its keys. The publication reads the slide's state
// afterwards, so it also covers the later changes.
type coalescing struct {
	*Publisher
	lastIndex uint64
	// seen has the hashes of the slides whose first change this pass has kept.
	seen map[xxh3.Uint128]struct{}
	// deletedSize is the bytes of the kept names of deleted slides.
	deletedSize int
}

func (p *Publisher) coalesceOutbox() error {
	if err := p.acquireLock(); err != nil {
		return err
	}
	defer p.lock.Release(1)
	// A replacement whose commit has failed may still move changes between the records.
	err := p.term.CommitWithRetry(&state.FeedOperation{}, nil)
	c := coalescing{Publisher: p, lastIndex: p.outbox.GetLastIndex()}
	for firstIndex := p.publishedIndex.Load() + 1; err == nil && firstIndex <= c.lastIndex; {
		firstIndex, err = c.runPass(firstIndex)
	}
	return err
}

// runPass coalesces the records from firstIndex on, until seen is full. It removes the slides in seen from the rest,
// and returns the start of that.
func (c *coalescing) runPass(firstIndex uint64) (restIndex uint64, err error) {
	c.seen = map[xxh3.Uint128]struct{}{}
	for firstIndex <= c.lastIndex {
		var pending batch
		changeCount, isRest := 0, len(c.seen) > c.maxBacklogSize/bytesPerPassSlide
		lastIndex, err := c.outbox.VisitChanges(firstIndex, c.lastIndex, c.maxBacklogSize/coalescingDivisor, func(change tileindex.Change) {
			pending.addChange(change)
			changeCount++
		})
		if err != nil {
			return 0, err
		}
		c.images.addChanges(pending.changedImages)
		changes, err := c.coalesceBatch(&pending, isRest)
		isCoalesced := !slices.ContainsFunc(pending.slides, func(slide *changedSlide) bool { return !slide.isWhole })
		if err == nil && (len(changes) < changeCount || !isCoalesced || slices.ContainsFunc(changes, isDeletedDirectory)) {
			err = c.term.CommitWithRetry(&state.FeedOperation{Coalesced: changelog.NewCoalescedRecord(firstIndex, lastIndex, changes)}, nil)
		}
		if err != nil {
			return 0, err
		}
		if firstIndex = lastIndex + 1; !isRest {
			restIndex = firstIndex
		}
	}
	return restIndex, nil
}

func isDeletedDirectory(change tileindex.Change) bool {
	return change.Flags&tileindex.ChangeIsDeletedDirectory != 0
}

// coalesceBatch returns the changes that replace pending.
func (c *coalescing) coalesceBatch(pending *batch, isRest bool) (changes []tileindex.Change, err error) {
	directories := deletedDirectories{}
	for _, slide := range pending.slides {
		hash, isNamed := xxh3.HashString128(string(slide.name)), !slide.isDeletedDirectory
		if _, isSeen := c.seen[hash]; isSeen && isNamed {
			continue
		}
		if isNamed && !isRest {
			if isNamed, err = c.reserveName(slide.name); err != nil {
				return nil, err
			} else if isNamed {
				c.seen[hash] = struct{}{}
			}
		}
		if isNamed {
			changes = append(changes, newWholeChange(slide.name, slide.change.Time, 0))
		} else {
			directories.addSlide(slide)
		}
	}
	return append(directories.listChanges(), changes...), nil
}

// reserveName reports false for a deleted slide whose name has no room. It calls no other shard.
func (c *coalescing) reserveName(slide tile.RoutingKey) (bool, error) {
	if _, name := slide.Split(); name == "" || !c.slides.isLocal(slide) {
		return true, nil
	}
	part, err := c.slides.readPart(slide, tileindex.GetLocalityRange(slide))
	if err != nil || part.HasTiles || part.IsUnknown {
		return true, err
	}
	c.deletedSize += len(slide)
	return c.deletedSize <= c.maxBacklogSize/2, nil
}

func newWholeChange(slide tile.RoutingKey, changedAt int64, flags tileindex.ChangeFlags) tileindex.Change {
	return tileindex.Change{Stamp: tileindex.Stamp{Time: changedAt}, Slide: slide, Key: slide, Flags: flags | tileindex.ChangeIsWhole}
}

// deletedDirectories has for each bucket the longest directory above all of its added slides.
type deletedDirectories map[string]deletedDirectory

type deletedDirectory struct {
	name      string
	changedAt int64
}

func getParentDirectory(directory string) string {
	return directory[:strings.LastIndexByte(directory[:len(directory)-1], '/')+1]
}

func (d deletedDirectories) addSlide(slide *changedSlide) {
	name := slide.change.Slide
	if !slide.isDeletedDirectory {
		name = getParentDirectory(name)
	}
	known, isKnown := d[slide.change.Bucket]
	for isKnown && !strings.HasPrefix(known.name, name) {
		name = getParentDirectory(name)
	}
	d[slide.change.Bucket] = deletedDirectory{name, max(known.changedAt, slide.change.Time)}
}

func (d deletedDirectories) listChanges() (changes []tileindex.Change) {
	for _, bucket := range slices.Sorted(maps.Keys(d)) {
		changes = append(changes, newWholeChange(tile.NewRoutingKey(bucket, d[bucket].name), d[bucket].changedAt, tileindex.ChangeIsDeletedDirectory))
	}
	return changes
}
