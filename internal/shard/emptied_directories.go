package shard

import (
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// emptiedGenerationSize is the number of hashes after which an emptiedDirectories drops its older half.
const emptiedGenerationSize = 1 << 15

// emptiedDirectories remembers the directories whose catalog records the node's replicas removed lately, and
// their ancestors, so that a purge can tell a deleted study from a mistyped one. It has only hashes,
// in memory, because a purge must leave no name behind. See journal/decisions/scopes.md.
type emptiedDirectories struct {
	mutex        sync.Mutex
	newer, older map[uint64]bool
}

func (d *emptiedDirectories) add(catalogKey tile.RoutingKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.newer == nil || len(d.newer) >= emptiedGenerationSize {
		d.older = d.newer
		d.newer = map[uint64]bool{}
	}
	bucket, localityPrefix := catalogKey.Split()
	directory := ""
	for name := range strings.SplitAfterSeq(localityPrefix, "/") {
		directory += name
		d.newer[xxh3.HashString(string(tile.NewCatalogKey(bucket, directory)))] = true
	}
}

func (d *emptiedDirectories) contains(catalogKey tile.RoutingKey) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hash := xxh3.HashString(string(catalogKey))
	return d.newer[hash] || d.older[hash]
}
