package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

// A change of attributes leaves the earlier ones in the tile's trailer. A record marks its segment for the purge.

// markTrailerStale follows a change after which the trailer at location differs from its tile's entry.
func markTrailerStale(c *applyContext, location *tileindex.Location) {
	if location.Trailer.IsUsable() {
		location.Trailer.State = tileindex.TrailerStale
		c.batch.Set(c.getSegmentKey(codec.StaleTrailerRecordKind, location.Segment), []byte{codec.RecordVersion1})
	}
}

// ListStaleTrailerSegments returns the segments that have had a tileindex.TrailerStale.
func ListStaleTrailerSegments(v View) (ids []chunkstore.SegmentID, err error) {
	start := codec.GetRecordKey(v.machine.id, codec.StaleTrailerRecordKind)
	end := codec.GetRecordKey(v.machine.id, codec.StaleTrailerRecordKind+1)
	iterator, err := v.machine.store.NewIterator(kv.Span{Start: start, End: end})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(start); isValid; isValid = iterator.Next() {
		ids = append(ids, chunkstore.ReadSegmentID(wire.NewReader(iterator.Key()[codec.RecordKeyPrefixLength:])))
	}
	return ids, iterator.Close()
}
