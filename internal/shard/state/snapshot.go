package state

import (
	"bytes"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// kindOffset is where a checkpoint's form of a stored key starts.
const kindOffset = codec.RecordKeyPrefixLength - 1

var errHasDeadRecord = errors.New("the checkpoint has a dead record of the purge's target")

// Snapshot is a fixed state of a shard's records, for its checkpoints.
type Snapshot struct {
	id    clustermap.ShardID
	store kv.Snapshot
	// OmitsCatalog excludes the catalog records of clients' buckets from exports. A recovery adds them again from the
	// tiles of all shards, and refuses their listings until then.
	OmitsCatalog bool
}

// RecordVisitor takes a record as a checkpoint has it. See tileindex.StoredRecord.
type RecordVisitor = func(key, value []byte) error

// NewSnapshot returns a Snapshot, which the caller closes. It needs no lock.
func (v View) NewSnapshot() Snapshot {
	return Snapshot{id: v.machine.id, store: v.machine.store.NewSnapshot()}
}

// Close releases the snapshot.
func (s Snapshot) Close() error { return s.store.Close() }

// ExportAll visits the records of a checkpoint's base.
func (s Snapshot) ExportAll(visit RecordVisitor) error {
	span := codec.GetShardSpan(s.id)
	iterator, err := s.store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; {
		key := iterator.Key()[kindOffset:]
		if end := s.getOmittedEnd(key); end != "" {
			isValid = iterator.SeekGE(append(codec.GetRecordKey(s.id, key[0]), end...))
			continue
		}
		if IsCheckpointed(key) {
			err = visit(key, iterator.Value())
		}
		isValid = iterator.Next()
	}
	return errors.Join(err, iterator.Close())
}

// SumExpandedBytes returns about the size of the records that the expansion of all indexed tiles would add.
func (s Snapshot) SumExpandedBytes() (total int64, err error) {
	err = tileindex.ReadStore(s.store, s.id, tileindex.AllKeys, func(index *tileindex.Reader) {
		for block := range index.VisitAllBlocks(tileindex.AllKeys) {
			total += block.GetExpandedSize()
		}
	})
	return total, err
}

// getOmittedEnd returns the end of the bucket's catalog if OmitsCatalog excludes the record of key, and otherwise "".
func (s Snapshot) getOmittedEnd(key []byte) tile.RoutingKey {
	if !s.OmitsCatalog {
		return ""
	}
	bucket, isCatalog := tileindex.StoredRecord{Key: key}.GetCatalogBucket()
	if !isCatalog || tile.IsInternalBucket(bucket) {
		return ""
	}
	return tile.GetPrefixEnd(tile.NewCatalogKey(bucket, ""))
}

// ExportChanged visits the totals and the records of keys, in key order.
func (s Snapshot) ExportChanged(keys []string, visit RecordVisitor) error {
	finder, err := s.newFinder()
	if err != nil {
		return err
	}
	keys = append(slices.Clip(keys), string(rune(codec.TotalsRecordKind)))
	slices.Sort(keys)
	var buffer []byte
	for _, key := range slices.Compact(keys) {
		if buffer = append(buffer[:0], key...); s.getOmittedEnd(buffer) != "" {
			continue
		}
		if err = visit(buffer, finder.findValue(buffer)); err != nil {
			break
		}
	}
	return errors.Join(err, finder.iterator.Close())
}

// recordFinder looks up records by the keys of a checkpoint.
type recordFinder struct {
	iterator kv.Iterator
	key      []byte
}

func (s Snapshot) newFinder() (*recordFinder, error) {
	iterator, err := s.store.NewIterator(codec.GetShardSpan(s.id))
	return &recordFinder{iterator: iterator, key: codec.GetRecordKey(s.id, 0)}, err
}

// findValue returns nil if there is no such record.
func (f *recordFinder) findValue(key []byte) []byte {
	f.key = append(f.key[:kindOffset], key...)
	if value, isFound := f.iterator.Find(f.key); isFound {
		return value
	}
	return nil
}

// PurgeTarget selects the tiles that a purge erases, if they are dead.
type PurgeTarget struct {
	// One of Prefixes starts the key of each.
	Prefixes []string
	// Matches takes a routing key, and HasName the start of one.
	Matches, HasName func(tile.RoutingKey) bool
}

// MayHaveDeadRecord reports whether a record that visitRecords visits tells anything about a dead tile of target.
// It is also true after any error.
func (s Snapshot) MayHaveDeadRecord(target PurgeTarget, visitRecords func(RecordVisitor) error) bool {
	finder, err := s.newFinder()
	if err != nil {
		return true
	}
	readErr := tileindex.ReadStore(s.store, s.id, tileindex.AllKeys, func(index *tileindex.Reader) {
		checker := deadRecordChecker{target: target, index: index, finder: finder}
		err = visitRecords(func(key, value []byte) error {
			if checker.isDead(tileindex.StoredRecord{Key: key, Value: value}) {
				return errHasDeadRecord
			}
			return nil
		})
	})
	return errors.Join(err, readErr, finder.iterator.Close()) != nil
}

// deadRecordChecker compares the records of a checkpoint with the current ones.
type deadRecordChecker struct {
	target PurgeTarget
	index  *tileindex.Reader
	finder *recordFinder
}

func (d *deadRecordChecker) isDead(stored tileindex.StoredRecord) bool {
	switch {
	case stored.IsEntry():
		return stored.DescribesDeadTile(d.index, d.target.Matches)
	case stored.IsSlideRecord():
		return stored.HasDeadName(d.index, d.target.HasName)
	case stored.IsBlockRecord():
		return d.target.HasName(stored.GetBlockLocality()) && d.isOutdated(stored)
	}
	switch stored.Key[0] {
	case codec.TotalsRecordKind, codec.SegmentUsageRecordKind, codec.RangeStateRecordKind, codec.ReclaimTimeRecordKind,
		codec.StaleTrailerRecordKind, codec.RestoreLimitRecordKind:
		return false
	case codec.SegmentRecordKind:
		if stored.Value == nil {
			return false
		}
		reader := wire.NewReader(stored.Value[1:])
		record := readSegmentRecord(reader)
		return reader.Err() != nil || d.isDeadKey(record.FirstKey) || d.isDeadKey(record.LastKey)
	}
	// Any other kind of record may have keys in another form.
	if !slices.ContainsFunc(d.target.Prefixes, func(prefix string) bool {
		return bytes.Contains(stored.Key, []byte(prefix)) || bytes.Contains(stored.Value, []byte(prefix))
	}) {
		return false
	}
	return d.isOutdated(stored)
}

func (d *deadRecordChecker) isOutdated(stored tileindex.StoredRecord) bool {
	current := d.finder.findValue(stored.Key)
	return current == nil || stored.Value != nil && !bytes.Equal(current, stored.Value)
}

func (d *deadRecordChecker) isDeadKey(key tile.RoutingKey) bool {
	return d.target.Matches(key) && !d.index.HasKey(key)
}
