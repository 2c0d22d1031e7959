package transfer

import (
	"fmt"
	"iter"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// Partition is the keys that one of several processes copies. Only a key's name decides its partition,
// so the processes need no coordination. The zero value has all keys.
type Partition struct {
	// Index counts from 0.
	Index, Count int
	// Depth, unless 0, is the level of the directories that are assigned as a whole, and that only their
	// process lists. Otherwise slides are assigned, and every process lists all keys.
	Depth int
}

// UnmarshalText parses NUMBER/COUNT, where NUMBER counts from 1.
func (p *Partition) UnmarshalText(text []byte) error {
	index, count, isValid := protocol.ParsePartition(string(text))
	if !isValid {
		return fmt.Errorf("partition %q is invalid; expected NUMBER/COUNT, with NUMBER from 1 to COUNT", text)
	}
	p.Index, p.Count = index, count
	return nil
}

// contains takes a key without the prefix of its location.
func (p Partition) contains(relativeKey string) bool {
	if p.Count <= 1 {
		return true
	}
	unit := tile.GetLocalityPrefix(relativeKey)
	if names := strings.SplitAfterN(relativeKey, "/", p.Depth+1); p.Depth > 0 && len(names) > p.Depth {
		unit = strings.TrimSuffix(relativeKey, names[p.Depth])
	} else if unit == "" {
		unit = relativeKey
	}
	return int(xxh3.HashString(unit)%uint64(p.Count)) == p.Index
}

// pageLister yields the pages of a listing, and ends after an error.
type pageLister func(prefix, delimiter string) iter.Seq2[[]s3client.Entry, error]

// keyFinder returns the entry of key, or nil.
type keyFinder func(key string) (*s3client.Entry, error)

// listScope yields the objects of the partition in scope, and ends after an error. They are in byte order if
// those of listPages are.
func (p Partition) listScope(
	scope tile.Scope, findKey keyFinder, listPages pageLister,
) iter.Seq2[[]s3client.Entry, error] {
	return func(yield func([]s3client.Entry, error) bool) {
		keys, prefixes := scope.Expand()
		for _, key := range keys {
			if !p.contains(key[len(scope):]) {
				continue
			}
			if entry, err := findKey(key); err != nil {
				yield(nil, err)
				return
			} else if entry != nil && !yield([]s3client.Entry{*entry}, nil) {
				return
			}
		}
		depth := p.Depth
		if p.Count <= 1 {
			depth = 0
		}
		for _, root := range prefixes {
			if !(partitionWalk{p, listPages, root, yield}).visitDirectory(root, depth) {
				return
			}
		}
	}
}

type partitionWalk struct {
	partition Partition
	listPages pageLister
	root      string
	yield     func([]s3client.Entry, error) bool
}

// visitDirectory lists depth levels by directory, and the rest at once. It reports whether the walk continues.
func (w partitionWalk) visitDirectory(prefix string, depth int) bool {
	delimiter := ""
	if depth > 0 {
		delimiter = "/"
	}
	for entries, err := range w.listPages(prefix, delimiter) {
		if err != nil {
			w.yield(nil, err)
			return false
		}
		var objects []s3client.Entry
		for _, entry := range entries {
			isOwn := w.partition.contains(entry.Key[len(w.root):])
			switch {
			case !entry.IsCommonPrefix && isOwn:
				objects = append(objects, entry)
			case entry.IsCommonPrefix && depth > 0 && (depth > 1 || isOwn):
				if !w.yieldObjects(objects) || !w.visitDirectory(entry.Key, depth-1) {
					return false
				}
				objects = nil
			}
		}
		if !w.yieldObjects(objects) {
			return false
		}
	}
	return true
}

func (w partitionWalk) yieldObjects(objects []s3client.Entry) bool {
	return len(objects) == 0 || w.yield(objects, nil)
}
