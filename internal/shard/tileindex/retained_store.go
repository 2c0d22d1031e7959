package tileindex

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sort"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// The delete of a whole slide retains its blocks, whose tiles are then indexed versions. The ranges of two retained blocks are
// equal or disjoint. Those with equal ranges are a stack, in the order of their version IDs. See docs/internals/undelete.md.

// getRetainedSpan returns the span of both kinds of record of a shard's retained blocks.
func getRetainedSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{
		Start: codec.GetRecordKey(id, codec.RetainedBlockRecordKind), End: codec.GetRecordKey(id, codec.RetainedBodyRecordKind+1),
	}
}

// retainedStore reads the retained blocks of the state that a Reader has. It opens its iterator at its first use.
type retainedStore struct {
	id clustermap.ShardID
	// source is the iterator of the Reader.
	source, iterator kv.Iterator
	// stack is the first one that ends at or after from. A block has no body until loadBody.
	from  tile.RoutingKey
	stack []*LoadedBlock
	err   error
}

func (s *retainedStore) close() error {
	if s.iterator == nil {
		return nil
	}
	return errors.Join(s.err, s.iterator.Close())
}

// seekStack returns the first stack that ends at or after the tile key, or nil.
func (s *retainedStore) seekStack(key tile.RoutingKey) []*LoadedBlock {
	if s.iterator == nil {
		s.iterator = s.source.Clone(getRetainedSpan(s.id))
	} else if key >= s.from && (s.stack == nil || key <= s.stack[0].LastKey) {
		return s.stack
	}
	s.from, s.stack = key, nil
	isValid := s.iterator.SeekGE(getBlockKey(s.id, codec.RetainedBlockRecordKind, tile.GetVersionBound(key)))
	for ; isValid && s.iterator.Key()[codec.RecordKeyPrefixLength-1] == codec.RetainedBlockRecordKind; isValid = s.iterator.Next() {
		found, blockKey := &LoadedBlock{}, tile.RoutingKey(s.iterator.Key()[codec.RecordKeyPrefixLength:])
		err := codec.DecodeRecord(codec.RetainedBlockRecordKind, s.iterator.Value(), func(reader *wire.Reader) {
			found.Block = readBlock(reader, blockKey)
		})
		if err != nil {
			s.err, s.stack = err, nil
			break
		} else if s.stack != nil && found.LastKey != s.stack[0].LastKey {
			break
		}
		s.from, s.stack = min(key, found.FirstKey), append(s.stack, found)
	}
	return s.stack
}

// isEmptyFrom reports whether an earlier seek has shown that no block ends at or after the tile key.
func (s *retainedStore) isEmptyFrom(key tile.RoutingKey) bool {
	return s.iterator != nil && s.stack == nil && key >= s.from
}

// findBlock returns the only block that may have the version key, or nil.
func (s *retainedStore) findBlock(key tile.RoutingKey) *LoadedBlock {
	tileKey, id := key.SplitVersion()
	for _, block := range s.seekStack(tileKey) {
		if block.VersionID == id && block.FirstKey <= tileKey {
			return block
		}
	}
	return nil
}

// loadBody reports false after an error.
func (s *retainedStore) loadBody(block *LoadedBlock) bool {
	if block.body == nil && s.err == nil {
		// A missing body fails its checksum.
		encoded, _ := s.iterator.Find(getBlockKey(s.id, codec.RetainedBodyRecordKind, block.GetKey()))
		block.encodedBody = bytes.Clone(encoded)
		block.body, s.err = decodeBody(&block.Block, encoded)
	}
	return block.body != nil
}

// readRecord returns the indexed version with key, which need not exist.
func (s *retainedStore) readRecord(key tile.RoutingKey) Record {
	if block := s.findBlock(key); block != nil && s.loadBody(block) {
		return block.getRecord(key)
	}
	return Record{Key: key}
}

// getRecord takes a version key with the block's VersionID.
func (b *LoadedBlock) getRecord(key tile.RoutingKey) Record {
	if ordinal := b.body.findOrdinal(key.GetTileKey()); ordinal >= 0 && b.isLive(ordinal) {
		return Record{Key: key, Exists: true, Entry: b.body.getEntry(&b.Block, ordinal), Version: b.Version}
	}
	return Record{Key: key}
}

// findFirstVersion returns the first indexed version of a tile in keys, or nil. It skips those of keys.Start whose IDs are below minID.
func (s *retainedStore) findFirstVersion(keys tile.Range, minID string) *Record {
	for from := keys.Start; keys.Contains(from); {
		stack := s.seekStack(from)
		if stack == nil || !keys.Contains(max(from, stack[0].FirstKey)) {
			return nil
		}
		var first *LoadedBlock
		var firstKey orderedKey
		for _, block := range stack {
			if !s.loadBody(block) {
				return nil
			}
			if found, isFound := block.findFirstKey(keys, block.VersionID < minID); isFound && (first == nil || found.key < firstKey.key) {
				first, firstKey = block, found
			}
			if first != nil && firstKey.key == keys.Start {
				break
			}
		}
		if first != nil {
			entry := first.body.getEntry(&first.Block, firstKey.ordinal)
			return &Record{Key: first.getRecordKey(firstKey.key), Exists: true, Entry: entry, Version: first.Version}
		}
		from = stack[0].GetRange().End
	}
	return nil
}

// findFirstKey returns the first live tile in keys.
func (b *LoadedBlock) findFirstKey(keys tile.Range, skipsStart bool) (found orderedKey, isFound bool) {
	sorted := b.body.getKeys()
	position := sort.Search(len(sorted), func(index int) bool { return sorted[index].key >= keys.Start })
	for ; position < len(sorted) && keys.Contains(sorted[position].key); position++ {
		if found = sorted[position]; b.isLive(found.ordinal) && (!skipsStart || found.key != keys.Start) {
			return found, true
		}
	}
	return found, false
}

// VisitRetainedBlocks yields the retained blocks that overlap keys, in key order.
func (r *Reader) VisitRetainedBlocks(keys tile.Range) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for from := keys.Start; keys.Contains(from); {
			stack := r.retained.seekStack(from)
			if stack == nil || !keys.Contains(max(from, stack[0].FirstKey)) ||
				slices.ContainsFunc(stack, func(block *LoadedBlock) bool { return !yield(&block.Block) }) {
				return
			}
			from = stack[0].GetRange().End
		}
	}
}

// VisitAllBlocks yields the live blocks that overlap keys, and then the retained ones.
func (r *Reader) VisitAllBlocks(keys tile.Range) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for block := r.blocks.seekBlock(keys.Start); block != nil && keys.Contains(max(keys.Start, block.FirstKey)); {
			if !yield(block) {
				return
			}
			block = r.blocks.seekBlock(block.GetRange().End)
		}
		r.VisitRetainedBlocks(keys)(yield)
	}
}

// CanRetainBlock reports whether the live block overlaps no retained one with another range.
func (r *Reader) CanRetainBlock(block *Block) bool {
	for retained := range r.VisitRetainedBlocks(block.GetRange()) {
		return retained.GetRange() == block.GetRange()
	}
	return true
}

// HasLiveBlock reports whether a live block overlaps keys, which is bounded.
func (r *Reader) HasLiveBlock(keys tile.Range) bool {
	block := r.blocks.seekBlock(keys.Start)
	return block != nil && block.FirstKey < keys.End
}
