package tileindex

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// Update reads and writes the index records of a group of log entries, each once and in key order. Its user
// requests the records, calls Load, changes them, and then calls Write and Commit. Each change but a relocation
// needs a NoteChange.
type Update struct {
	// HasLevel4 is that of the command whose changes are being noted.
	HasLevel4 bool

	index    Index
	requests []recordRequest
	records  []Record
	slides   *SlideTable
	events   []slideEvent
	// blocks is nil unless the update needs a block.
	blocks *BlockUpdate
}

type recordRequest struct {
	key      tile.RoutingKey
	target   **Record
	isAbsent bool
	source   *Location
	// order is the request's position in the log.
	order int
}

// NewUpdate starts an update. Those of one shard must not overlap.
func (x Index) NewUpdate(slides *SlideTable) *Update { return &Update{index: x, slides: slides} }

// Request has Load point target at the record of key. isAbsent means that the key is known not to exist
// before the requesting operation.
func (u *Update) Request(key tile.RoutingKey, target **Record, isAbsent bool) {
	u.requests = append(u.requests, recordRequest{key: key, target: target, isAbsent: isAbsent, order: len(u.requests)})
}

// RequestMoved is Request for a key that has had the location source.
func (u *Update) RequestMoved(key tile.RoutingKey, target **Record, source *Location) {
	u.requests = append(u.requests, recordRequest{key: key, target: target, source: source, order: len(u.requests)})
}

// StagedSource gives the entries of a staged payload, or nil.
type StagedSource func(payloadIndex uint64) *StagedEntries

// Load returns the requested records in key order. keys is the shard's range.
func (u *Update) Load(keys tile.Range, findStaged StagedSource) ([]Record, error) {
	if len(u.requests) == 0 && u.blocks == nil {
		return nil, nil
	}
	slices.SortFunc(u.requests, func(a, b recordRequest) int {
		return cmp.Or(strings.Compare(string(a.key), string(b.key)), a.order-b.order)
	})
	u.records = make([]Record, 0, len(u.requests))
	err := u.index.Read(AllKeys, func(index *Reader) {
		for rest := u.requests; len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].key == rest[0].key {
				count++
			}
			u.records = append(u.records, u.loadRecord(index, keys, findStaged, rest[:count]))
			loaded := &u.records[len(u.records)-1]
			loaded.counted, loaded.hadOwnValue = loaded.getTotals(), loaded.Exists && !loaded.Entry.IsIndexed()
			if loaded.Entry.IsIndexed() {
				u.GetBlocks().addRecordBlock(index, loaded.Entry.block.GetKey())
			}
			for _, request := range rest[:count] {
				*request.target = loaded
			}
			rest = rest[count:]
		}
		if u.blocks != nil {
			u.blocks.loadRequested(index)
		}
	})
	return u.records, err
}

// loadRecord takes all requests for one key, in log order. It reads the index only if they do not tell the record.
func (u *Update) loadRecord(index *Reader, keys tile.Range, findStaged StagedSource, requests []recordRequest) Record {
	key := requests[0].key
	// An earlier operation of the update can remove the key with its block, and without a request.
	if requests[0].isAbsent && (u.blocks == nil || !u.blocks.mayRemoveBlocks) {
		return Record{Key: key, IsInserted: true}
	}
	for _, request := range requests {
		// StagedEntries has only live tiles. The tile at the source of a version may have become one during this update.
		if request.source != nil && !key.IsVersion() {
			if entry, isFound := findStaged(request.source.PayloadIndex).findEntry(request.source.Offset); isFound {
				return Record{Key: key, Exists: true, Entry: entry}
			}
		}
	}
	// A split removes the records outside the range without records.
	if caches := u.index.caches; caches != nil && keys.Contains(key) {
		if prefetched, isFound := caches.prefetched.findRecord(key); isFound {
			return prefetched
		}
	}
	return ReadRecord(index, key)
}

// Write adds the changes to batch. It returns the changed slides, which are valid until the next update.
func (u *Update) Write(batch kv.Batch) ([]*Slide, error) {
	u.writeRecords(batch)
	if u.blocks != nil {
		u.blocks.write(batch)
	}
	u.slides.begin(u.records)
	for index := range u.events {
		u.slides.applyEvent(&u.events[index])
	}
	err := u.slides.write(batch)
	return u.slides.changed, err
}

func (u *Update) writeRecords(batch kv.Batch) {
	var value []byte
	key := codec.GetRecordKey(u.index.id, codec.IndexRecordKind)
	for index := range u.records {
		stored := &u.records[index]
		if !stored.IsChanged && !stored.IsRelocated {
			continue
		}
		key = append(append(key[:codec.RecordKeyPrefixLength-1], getRecordKind(stored.Key)), stored.Key...)
		if stored.Exists && !stored.Entry.IsIndexed() {
			value = stored.appendValue(value[:0])
			batch.Set(key, value)
		} else if stored.hadOwnValue || !stored.Exists {
			batch.Delete(key)
		}
	}
}

// Commit commits the batch that was passed to Write.
func (u *Update) Commit(batch kv.Batch) error {
	return u.index.caches.commit(u.records, u.blocks != nil && u.blocks.changesUnnamedKeys, batch)
}
