package jobs

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

const (
	// A page of ListUnreadable ends at these numbers of index entries, of tiles that may be unreadable, and of large objects.
	maxScannedCount   = 1 << 20
	maxCandidateCount = 2048
	maxObjectCount    = 256
)

// UnreadablePage is the result for the first part of a range.
type UnreadablePage struct {
	Tiles []tile.RoutingKey
	// Objects is the large objects, whose pieces another shard may have lost in a recovery.
	Objects []tile.RoutingKey
	// Retained has the version key of each unreadable retained tile. RetainedObjects has a key among the pieces of each
	// retained large object.
	Retained, RetainedObjects []tile.RoutingKey
	// Next is the start of the rest, if there is one.
	Next tile.RoutingKey
}

// ListUnreadable returns the unreadable tiles in the first part of keys.
func (j *Set) ListUnreadable(clusterMap *clustermap.Map, keys tile.Range) (page UnreadablePage, err error) {
	broken, err := j.findBrokenSegments(clusterMap)
	if err != nil {
		return page, err
	}
	checksStaged := j.term.Replica.GetStatus().MinPayloadCopies == 0
	// A split gives lost tiles to shards that were never recovered.
	hasRecovery := clustermap.GetGeneration(j.term.Number) > 0 ||
		slices.ContainsFunc(clusterMap.Shards, func(shard clustermap.Shard) bool { return shard.Recovery.Generation > 0 })
	if len(broken) == 0 && !checksStaged && !hasRecovery {
		return page, nil
	}
	scan := unreadableScan{broken: broken, checksStaged: checksStaged, hasRecovery: hasRecovery}
	err = j.term.Index.Read(keys, func(index *tileindex.Reader) { page.Next = scan.findCandidates(index, keys) })
	for _, candidate := range scan.candidates {
		switch {
		case page.Next != "" && candidate.key >= page.Next:
		case candidate.source.IsStaged() && !j.relocator.isStagedTileUnreadable(candidate):
			if candidate.data == nil {
				// The payload was released after the scan, perhaps because the tile is now marked as lost.
				return page, protocol.NewError(protocol.StatusUnavailable, "the staged tiles of shard %d are changing", j.term.ID)
			}
			candidate.data = nil
		case candidate.versionKey != "":
			page.Retained = append(page.Retained, candidate.versionKey)
		default:
			page.Tiles = append(page.Tiles, candidate.key)
		}
	}
	for _, object := range scan.objects {
		bucket, name := object.key.Split()
		switch manifest, _ := tile.SplitManifest(object.info.Attributes); {
		case page.Next != "" && object.key >= page.Next, tile.IsInternalBucket(bucket):
		case object.versionKey == "":
			page.Objects = append(page.Objects, object.key)
		default:
			pieceKey := tile.NewRoutingKey(bucket+tile.PiecesSuffix, tile.NewUploadKey(name, tile.GetUploadID(manifest)))
			page.RetainedObjects = append(page.RetainedObjects, pieceKey)
		}
	}
	return page, err
}

// unreadableScan collects the live and retained tiles that may be unreadable.
type unreadableScan struct {
	broken                    map[chunkstore.SegmentID]*brokenSegment
	checksStaged, hasRecovery bool
	// candidates are unreadable, unless they are staged. objects is the large objects, whose pieces must be checked.
	candidates, objects []*liveTile
}

// findCandidates examines keys up to the result, or all if that is empty. It may also collect later ones.
func (s *unreadableScan) findCandidates(index *tileindex.Reader, keys tile.Range) (next tile.RoutingKey) {
	isFull := s.newLimit()
	for isValid := index.Seek(keys.Start); isValid; isValid = index.Next() {
		if key := index.GetKey(); isFull() {
			next, keys.End = key, key
			break
		} else if !key.IsCatalog() {
			s.addEntry(key, index.GetEntry())
		}
	}
	isFull = s.newLimit()
	var previous tile.RoutingKey
	for version := range index.VisitVersions(keys) {
		// A page has all versions of a tile.
		key := version.Key.GetTileKey()
		if isFull() && key != previous {
			return key
		}
		previous = key
		s.addEntry(version.Key, version.Entry)
	}
	return next
}

// newLimit returns a function that precedes each record of a scan, and reports whether the scan has reached a limit.
func (s *unreadableScan) newLimit() (isFull func() bool) {
	scannedCount, candidateLimit, objectLimit := 0, len(s.candidates)+maxCandidateCount, len(s.objects)+maxObjectCount
	return func() bool {
		scannedCount++
		return scannedCount > maxScannedCount || len(s.candidates) >= candidateLimit || len(s.objects) >= objectLimit
	}
}

func (s *unreadableScan) addEntry(key tile.RoutingKey, entry tileindex.Entry) {
	switch holder := s.broken[entry.Location.Segment]; {
	case entry.IsLost() && key.IsInAuditLog(): // Nobody can write it again, and a query shows it as a gap.
	case entry.IsLost(), holder != nil && holder.hasLost(&entry), hasLostDetails(&entry, s.broken), s.checksStaged && entry.Location.IsStaged():
		s.candidates = append(s.candidates, newLiveTile(key, entry))
	case s.hasRecovery && entry.Info.GetObjectSize() > entry.Info.Size:
		s.objects = append(s.objects, newLiveTile(key, entry))
	}
}
