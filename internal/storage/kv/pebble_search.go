package kv

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// maxCompactedGroupCount is the number of groups above which one compaction of all is cheaper than one of each.
	maxCompactedGroupCount = 256
	// maxStepCount is about the number of steps that cost as much as a seek.
	maxStepCount = 8
)

// narrowSpan returns the parts of span that Compact must rewrite: those outside the pattern's spans, and the groups of
// which a table has a selected key, live or not. Their bounds hold no more of a key than its group.
func (p *Pebble) narrowSpan(span Span, pattern *KeyPattern) ([]Span, error) {
	if pattern == nil {
		return []Span{span}, nil
	}
	if err := p.database.Flush(); err != nil {
		return nil, err
	}
	search := tableSearch{store: p, pattern: pattern, isSearched: map[string]bool{}, groups: map[string]struct{}{}}
	for isComplete := false; !isComplete && !search.isOverLimit(); {
		var err error
		if isComplete, err = search.searchLiveTables(); err != nil {
			return nil, err
		}
	}
	if search.isOverLimit() {
		return []Span{span}, nil
	}
	spans := []Span{{Start: span.Start, End: pattern.Span.Start}}
	for _, group := range slices.Sorted(maps.Keys(search.groups)) {
		spans = append(spans, pattern.getGroupSpan(group))
	}
	rest := Span{Start: pattern.Span.End, End: span.End}
	if len(pattern.Excluded.Start) > 0 {
		spans = append(spans, Span{Start: rest.Start, End: pattern.Excluded.Start})
		rest.Start = pattern.Excluded.End
	}
	following, err := p.narrowSpan(rest, pattern.Following)
	if err != nil {
		return nil, err
	}
	return p.joinSpans(append(spans, following...))
}

// joinSpans joins the sorted spans that share a table of the last level, so that it is rewritten once.
func (p *Pebble) joinSpans(spans []Span) ([]Span, error) {
	levels, err := p.database.SSTables()
	if err != nil {
		return nil, err
	}
	joined := spans[:1]
	for _, span := range spans[1:] {
		last := &joined[len(joined)-1]
		if slices.ContainsFunc(levels[len(levels)-1], func(table pebble.SSTableInfo) bool {
			return overlapsTable(*last, table) && overlapsTable(span, table)
		}) {
			last.End = span.End
		} else {
			joined = append(joined, span)
		}
	}
	return joined, nil
}

func overlapsTable(span Span, table pebble.SSTableInfo) bool {
	return bytes.Compare(table.Smallest.UserKey, span.End) < 0 && bytes.Compare(table.Largest.UserKey, span.Start) >= 0
}

// tableSearch reads table files, because an iterator of the store hides deleted keys.
type tableSearch struct {
	store      *Pebble
	pattern    *KeyPattern
	isSearched map[string]bool
	groups     map[string]struct{}
}

func (s *tableSearch) isOverLimit() bool { return len(s.groups) > maxCompactedGroupCount }

// searchLiveTables reports false if a compaction has moved the keys of a table before they were read.
func (s *tableSearch) searchLiveTables() (isComplete bool, err error) {
	levels, err := s.store.database.SSTables()
	isComplete = true
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + tableSuffix
		if s.isSearched[name] || s.isOverLimit() || !overlapsTable(s.pattern.Span, table) {
			continue
		}
		s.isSearched[name] = true
		s.addKey(table.Smallest.UserKey)
		s.addKey(table.Largest.UserKey)
		if err := s.searchTable(name); errors.Is(err, fs.ErrNotExist) {
			isComplete = false
		} else if err != nil {
			return false, err
		}
	}
	return isComplete, errors.Join(err, s.store.lifetime.Err())
}

func (s *tableSearch) searchTable(name string) error {
	file, err := s.store.fileSystem.Open(filepath.Join(s.store.path, name))
	if err != nil {
		return err
	}
	reader, err := s.store.openTable(s.store.lifetime, file)
	if err != nil {
		return err
	}
	return errors.Join(s.searchPointKeys(reader), s.searchRangeBounds(reader), reader.Close())
}

func (s *tableSearch) addKey(key []byte) (next []byte) {
	group, next := s.pattern.matchKey(key)
	if group != "" {
		s.groups[group] = struct{}{}
	}
	return next
}

func (s *tableSearch) searchPointKeys(reader *sstable.Reader) error {
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, s.pattern.Span.End, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for found := iterator.SeekGE(s.pattern.Span.Start, 0); found != nil && !s.isOverLimit(); {
		next := s.addKey(found.K.UserKey)
		found = iterator.Next()
		for stepCount := 1; found != nil && bytes.Compare(found.K.UserKey, next) < 0; stepCount++ {
			if stepCount < maxStepCount {
				found = iterator.Next()
			} else {
				found = iterator.SeekGE(next, 0)
			}
		}
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

// searchRangeBounds finds the keys at which the end of a table has once cut the deletion of a span.
func (s *tableSearch) searchRangeBounds(reader *sstable.Reader) error {
	ctx := s.store.lifetime
	deletions, err := reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions == nil || err != nil {
		return err
	}
	defer deletions.Close()
	deletion, err := deletions.First()
	for ; deletion != nil; deletion, err = deletions.Next() {
		s.addKey(deletion.Start)
		s.addKey(deletion.End)
	}
	return err
}
