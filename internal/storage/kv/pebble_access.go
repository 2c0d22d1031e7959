package kv

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// NewIterator implements Store.
func (p *Pebble) NewIterator(span Span) (Iterator, error) { return p.openIterator(p.database, span) }

func (p *Pebble) openIterator(reader pebble.Reader, span Span) (Iterator, error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End, UseL6Filters: p.useLastLevelFilters.Load()})
	if err != nil {
		return nil, p.classifyError(err)
	}
	opened := &pebbleIterator{store: p, iterator: iterator}
	opened.copySpan(span)
	return opened, nil
}

func (i *pebbleIterator) copySpan(span Span) {
	bounds := append(append(i.bounds[:0], span.Start...), span.End...)
	i.span = Span{Start: bounds[:len(span.Start)]}
	if span.End != nil {
		i.span.End = bounds[len(span.Start):]
	}
}

func (i *pebbleIterator) SetSpan(span Span) {
	i.iterator.SetBounds(span.Start, span.End)
	i.copySpan(span)
}

func (i *pebbleIterator) Clone(span Span) Iterator {
	// Pebble fails only for a closed iterator.
	iterator, _ := i.iterator.Clone(pebble.CloneOptions{
		IterOptions: &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End},
	})
	cloned := &pebbleIterator{store: i.store, iterator: iterator}
	cloned.copySpan(span)
	return cloned
}

// pebbleIterator keeps the first error, because Pebble clears it at each seek.
type pebbleIterator struct {
	store    *Pebble
	iterator *pebble.Iterator
	err      error
	span     Span
	// bounds backs span, unless that is longer.
	bounds [64]byte
}

func (i *pebbleIterator) checkPosition(isValid bool) bool {
	if !isValid && i.err == nil {
		i.err = i.iterator.Error()
	}
	return isValid
}

func (i *pebbleIterator) Find(key []byte) ([]byte, bool) {
	// SeekPrefixGE reports a key outside the bounds as an error.
	if bytes.Compare(key, i.span.Start) < 0 || i.span.End != nil && bytes.Compare(key, i.span.End) >= 0 {
		return nil, false
	}
	if !i.checkPosition(i.iterator.SeekPrefixGE(key)) {
		return nil, false
	}
	return i.Value(), true
}

func (i *pebbleIterator) SeekGE(key []byte) bool { return i.checkPosition(i.iterator.SeekGE(key)) }

func (i *pebbleIterator) Next() bool { return i.checkPosition(i.iterator.Next()) }

func (i *pebbleIterator) Key() []byte { return i.iterator.Key() }

func (i *pebbleIterator) Value() []byte {
	value, err := i.iterator.ValueAndErr()
	i.checkPosition(err == nil)
	return value
}

func (i *pebbleIterator) Close() error {
	if err := i.iterator.Close(); i.err == nil {
		i.err = err
	}
	return i.store.classifyError(i.err)
}

// NewBatch implements Store.
func (p *Pebble) NewBatch() Batch { return &pebbleBatch{store: p, batch: p.database.NewBatch()} }

// pebbleBatch ignores the results of changes, which only an indexed batch can refuse.
type pebbleBatch struct {
	store *Pebble
	batch *pebble.Batch
}

func (b *pebbleBatch) Set(key, value []byte) { _ = b.batch.Set(key, value, nil) }

func (b *pebbleBatch) Delete(key []byte) { _ = b.batch.Delete(key, nil) }

func (b *pebbleBatch) DeleteSpan(span Span) {
	if bytes.Compare(span.Start, span.End) < 0 {
		_ = b.batch.DeleteRange(span.Start, span.End, nil)
	}
}

func (b *pebbleBatch) Commit() error {
	defer b.batch.Close()
	if b.store.lifetime.Err() != nil {
		return context.Cause(b.store.lifetime)
	}
	// Pebble can flush a batch before it makes that visible. Without a snapshot, the flush would drop the
	// values that the batch replaces, and a reader would find older ones. See journal/decisions/pebble.md.
	defer b.store.retiredSnapshots.add(b.store.NewSnapshot())
	return b.store.classifyError(b.batch.Commit(pebble.NoSync))
}
