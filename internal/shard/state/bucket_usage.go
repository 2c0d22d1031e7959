package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// This file keeps the usage of each bucket. It is derived from the index, so no log entry has it: a replica
// whose records are missing or out of date counts its index again. See journal/decisions/bucket-usage.md.

const (
	countSliceSize = 1024
	// The last byte of the header, if the counters of pieces have records. Version 3 could store too low a usage.
	usageOfVersion3 = 1
	// Only with usageWithLostCounts do the records have BucketUsage.LostCount. It needs feature level 4.
	usageWithLostCounts = 3
)

// BucketUsage is the objects of one bucket in one shard. A large object counts in the shard of its key.
//
// Under the name of a bucket's pieces, Bytes is those pieces minus what its large objects take of them. One shard's may be
// negative. Their sum is what no object refers to: open uploads, and objects that are deleted but not freed yet.
type BucketUsage struct {
	TileCount, Bytes, StagedBytes int64
	// RetainedCount and RetainedBytes are the retained tiles. The contents of a large one are among the pieces.
	RetainedCount, RetainedBytes int64
	// LostCount is the part of TileCount for which tileindex.Entry.IsLost is true.
	LostCount int64
}

// usageTable is the usage of the keys that are counted.
type usageTable struct {
	buckets map[string]*bucketCounter
	// objectCount is the sum of the buckets' TileCount.
	objectCount int64
	// Unless isComplete, only the keys below cursor and their versions are counted.
	isComplete bool
	cursor     tile.RoutingKey
	changed    []*bucketCounter
	// hasStaleRecords means that the stored records must be deleted first.
	hasStaleRecords bool
	// storesPieces means that the counters of pieces have records, which needs feature level 3.
	storesPieces bool
	// storesLostCounts means that the header has usageWithLostCounts.
	storesLostCounts bool
}

type bucketCounter struct {
	BucketUsage
	name      string
	isChanged bool
}

// addEntry adds (sign 1) or subtracts (sign -1) one tile.
func (t *usageTable) addEntry(key tile.RoutingKey, entry *tileindex.Entry, sign int64) {
	added := BucketUsage{TileCount: sign, Bytes: sign * int64(entry.Info.GetObjectSize())}
	if entry.Location.IsStaged() {
		added.StagedBytes = sign * int64(entry.Info.Size)
	} else if entry.IsLost() {
		added.LostCount = sign
	}
	bucket, _ := key.Split()
	t.addUsage(bucket, added)
	if referencedBytes := added.Bytes - sign*int64(entry.Info.Size); referencedBytes != 0 && !tile.IsInternalBucket(bucket) {
		t.addUsage(bucket+tile.PiecesSuffix, BucketUsage{TileCount: sign, Bytes: -referencedBytes})
	}
}

// addBlock adds (sign 1) or subtracts (sign -1) the tiles of block.
func (t *usageTable) addBlock(block *tileindex.LoadedBlock, sign int64) {
	// The cursor of a complete table is empty.
	if t.isComplete || t.cursor != "" {
		totals := block.SumTiles(tile.Range{End: t.cursor})
		bucket, _ := block.LastKey.Split()
		if !block.IsRetained() {
			t.addUsage(bucket, BucketUsage{TileCount: sign * totals.TileCount, Bytes: sign * totals.Bytes})
		} else if block.Version.Kind == tileindex.VersionTile {
			t.addUsage(bucket, BucketUsage{RetainedCount: sign * totals.TileCount, RetainedBytes: sign * totals.Bytes})
		}
	}
}

func (t *usageTable) addUsage(bucket string, added BucketUsage) {
	if strings.HasSuffix(bucket, tile.UploadsSuffix) {
		return
	}
	counter := t.buckets[bucket]
	if counter == nil {
		counter = &bucketCounter{name: strings.Clone(bucket)}
		t.buckets[counter.name] = counter
	}
	t.countObjects(bucket, added.TileCount)
	counter.TileCount += added.TileCount
	counter.Bytes += added.Bytes
	counter.StagedBytes += added.StagedBytes
	counter.RetainedCount += added.RetainedCount
	counter.RetainedBytes += added.RetainedBytes
	// The stored usage of a split's child may be from before the lost tiles were counted.
	counter.LostCount = max(counter.LostCount+added.LostCount, 0)
	t.markChanged(counter)
}

func (t *usageTable) markChanged(counter *bucketCounter) {
	if !counter.isChanged {
		counter.isChanged = true
		t.changed = append(t.changed, counter)
	}
}

func (t *usageTable) countObjects(bucket string, tileCount int64) {
	if !tile.IsInternalBucket(bucket) {
		t.objectCount += tileCount
	}
}

// addRecords is called with sign -1 before the operations change records, and with 1 afterwards.
func (t *usageTable) addRecords(records []tileindex.Record, sign int64) {
	for index := range records {
		switch record := &records[index]; {
		case !record.Exists || !t.isComplete && record.Key.GetTileKey() >= t.cursor || record.Key.IsCatalog():
		case !record.IsVersion():
			t.addEntry(record.Key, &record.Entry, sign)
		case record.Version.Kind == tileindex.VersionTile:
			bucket, _ := record.Key.Split()
			t.addUsage(bucket, BucketUsage{RetainedCount: sign, RetainedBytes: sign * int64(record.Entry.Info.Size)})
		}
	}
}

// appendUsageStamp appends what changes with every change of the index, also under a release that keeps no usage.
func (t *Totals) appendUsageStamp(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(t.position.Append(buffer), t.TileCount), t.LiveBytes)
}

// storeBucketUsage writes the header, and the buckets that have changed.
func (c *applyContext) storeBucketUsage() {
	usage := &c.usage
	headerKey := codec.GetRecordKey(c.id, codec.BucketUsageRecordKind)
	if usage.hasStaleRecords {
		usage.hasStaleRecords = false
		c.batch.DeleteSpan(c.getUsageSpan())
	}
	if c.hasLevel3 && !usage.storesPieces || c.hasLevel4 && !usage.storesLostCounts {
		usage.storesPieces, usage.storesLostCounts = true, c.hasLevel4
		for _, name := range slices.Sorted(maps.Keys(usage.buckets)) {
			usage.markChanged(usage.buckets[name])
		}
	}
	for _, counter := range usage.changed {
		counter.isChanged = false
		key := append(headerKey, counter.name...) //nolint:gocritic // The batch copies it.
		if counter.TileCount == 0 && counter.RetainedCount == 0 {
			delete(usage.buckets, counter.name)
			c.batch.Delete(key)
			continue
		} else if !usage.storesPieces && tile.IsInternalBucket(counter.name) {
			continue
		}
		c.buffer = wire.AppendUvarint(append(c.buffer[:0], codec.RecordVersion1), counter.TileCount)
		c.buffer = wire.AppendUvarint(wire.AppendUvarint(c.buffer, counter.Bytes), counter.StagedBytes)
		hasLostCount := usage.storesLostCounts && counter.LostCount != 0
		if counter.RetainedCount != 0 || hasLostCount {
			c.buffer = wire.AppendUvarint(wire.AppendUvarint(c.buffer, counter.RetainedCount), counter.RetainedBytes)
		}
		if hasLostCount {
			c.buffer = wire.AppendUvarint(c.buffer, counter.LostCount)
		}
		c.batch.Set(key, c.buffer)
	}
	usage.changed = usage.changed[:0]
	// The cursor is a tile's key, which a purge must erase. So a restart repeats an incomplete count.
	c.buffer = c.totals.appendUsageStamp(wire.AppendBool(append(c.buffer[:0], codec.RecordVersion1), usage.isComplete))
	if usage.storesLostCounts {
		c.buffer = append(c.buffer, usageWithLostCounts)
	} else if usage.storesPieces {
		c.buffer = append(c.buffer, usageOfVersion3)
	}
	c.batch.Set(headerKey, c.buffer)
}

func (m *Machine) getUsageSpan() kv.Span {
	return kv.Span{Start: codec.GetRecordKey(m.id, codec.BucketUsageRecordKind), End: codec.GetRecordKey(m.id, codec.BucketUsageRecordKind+1)}
}

// loadBucketUsage follows the loading of the totals. The caller holds the mutex.
func (m *Machine) loadBucketUsage() error {
	m.usage = usageTable{buckets: map[string]*bucketCounter{}}
	span := m.getUsageSpan()
	iterator, err := m.store.NewIterator(span)
	if err != nil {
		return err
	}
	hasRecord, mayBeTooLow := false, false
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		hasRecord = true
		name := string(iterator.Key()[codec.RecordKeyPrefixLength:])
		err = codec.DecodeRecord(codec.BucketUsageRecordKind, iterator.Value(), func(reader *wire.Reader) {
			if name == "" {
				wasComplete := reader.Bool()
				rest, isCurrent := bytes.CutPrefix(reader.Rest(), m.totals.appendUsageStamp(nil))
				m.usage.isComplete, m.usage.storesPieces = wasComplete && isCurrent, len(rest) > 0
				mayBeTooLow, m.usage.storesLostCounts = bytes.Equal(rest, []byte{usageOfVersion3}), bytes.Equal(rest, []byte{usageWithLostCounts})
				return
			}
			stored := BucketUsage{TileCount: int64(reader.Uvarint()), Bytes: int64(reader.Uvarint()), StagedBytes: int64(reader.Uvarint())}
			if reader.Len() > 0 {
				stored.RetainedCount, stored.RetainedBytes = int64(reader.Uvarint()), int64(reader.Uvarint())
			}
			if reader.Len() > 0 {
				stored.LostCount = int64(reader.Uvarint())
			}
			m.usage.buckets[name] = &bucketCounter{BucketUsage: stored, name: name}
			m.usage.countObjects(name, stored.TileCount)
		})
	}
	if !m.usage.isComplete || !m.usage.storesPieces && m.mayHaveLargeObjects() || mayBeTooLow && m.usage.sumBytes() != m.totals.LiveBytes ||
		!m.usage.storesLostCounts && clustermap.GetGeneration(m.totals.position.Term) > 0 {
		m.usage = usageTable{buckets: map[string]*bucketCounter{}, isComplete: m.totals.TileCount == 0, hasStaleRecords: hasRecord}
	}
	return errors.Join(err, iterator.Close())
}

// mayHaveLargeObjects reports whether the totals differ from the buckets' usage, as they do with a piece or a manifest.
func (m *Machine) mayHaveLargeObjects() bool {
	return m.usage.objectCount != m.totals.TileCount || m.usage.sumBytes() != m.totals.LiveBytes
}

// sumBytes returns the size of the live and retained tiles, without the records of uploads.
func (t *usageTable) sumBytes() (total int64) {
	for _, counter := range t.buckets {
		total += counter.Bytes + counter.RetainedBytes
	}
	return total
}

// CountUsage counts the next slice of the index, and reports whether the usage is complete. It may be
// called at any time.
func (m *Machine) CountUsage() (isComplete bool, err error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if m.usage.isComplete || m.usage.buckets == nil {
		return true, nil
	}
	var records []tileindex.Record
	var next tile.RoutingKey
	err = m.GetView().GetIndex().Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		isValid := index.Seek(m.usage.cursor)
		for visitCount := 0; isValid && visitCount < countSliceSize; visitCount++ {
			if key := index.GetKey(); !key.IsCatalog() {
				records = append(records, tileindex.Record{Key: key, Exists: true, Entry: index.GetEntry()})
			}
			isValid = index.Next()
		}
		if isValid {
			next = index.GetKey()
		}
		// The slice ends earlier if it has many versions, but never between those of one tile.
		versionCount, lastKey := 0, tile.RoutingKey("")
		for version := range index.VisitVersions(tile.Range{Start: m.usage.cursor, End: next}) {
			key := version.Key.GetTileKey()
			if versionCount >= countSliceSize && key != lastKey {
				next = key
				break
			}
			records, versionCount, lastKey = append(records, *version), versionCount+1, key
		}
	})
	if err != nil {
		return false, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usage.cursor, m.usage.isComplete = next, next == ""
	m.usage.addRecords(records, 1)
	return m.usage.isComplete, nil
}

// IsUsageComplete reports whether the usage covers the whole index. It needs the lock.
func (v View) IsUsageComplete() bool { return v.machine.usage.isComplete }

// GetBucketUsage needs the lock.
func (v View) GetBucketUsage(bucket string) BucketUsage {
	if counter := v.machine.usage.buckets[bucket]; counter != nil {
		return counter.BucketUsage
	}
	return BucketUsage{}
}

// GetObjectCount returns the tiles without the pieces and records of uploads, once those are counted. It needs the lock.
func (v View) GetObjectCount() int64 {
	if !v.IsUsageComplete() {
		return v.machine.totals.TileCount - v.machine.totals.Versions.Count
	}
	return v.machine.usage.objectCount
}

// CountLostTiles sums BucketUsage.LostCount, without the audit log, whose lost batches nobody can write again. It needs the lock.
func (v View) CountLostTiles() (count int64) {
	for name, counter := range v.machine.usage.buckets {
		if name != tile.AuditBucket {
			count += counter.LostCount
		}
	}
	return count
}
