package catalog

import (
	"maps"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// RegisterExisting adds the catalog records of the next localities from start on, because a catalog that
// is restored from a checkpoint may lack them. next is empty after the shard's last locality. buckets is those
// of the localities, sorted.
func (r *Registry) RegisterExisting(start tile.RoutingKey) (next tile.RoutingKey, buckets []string, err error) {
	var localities []tile.RoutingKey
	// A new leader continues the scan of its predecessor.
	if wasRebuilding := r.isRebuilding.Swap(true); start == "" || !wasRebuilding {
		localities = r.forgetRegistrations()
	}
	maxCount := len(localities) + catalogBatchCount
	err = r.term.Index.Read(r.term.State.GetRange(), func(index *tileindex.Reader) {
		for next = max(start, r.term.State.GetRange().Start); len(localities) < maxCount; {
			if !index.Seek(next) {
				next = ""
				return
			}
			key := index.GetKey()
			if bucket, _ := key.Split(); key.IsCatalog() {
				next = tile.GetPrefixEnd(tile.NewCatalogKey(bucket, ""))
			} else {
				localities, buckets = append(localities, key.GetLocality()), append(buckets, bucket)
				next = tile.GetPrefixEnd(key.GetLocality())
			}
		}
	})
	if err != nil {
		return "", nil, err
	}
	var pinned []*registration
	var toUnpin []*tileindex.WrittenLocality
	r.mutex.Lock()
	for _, locality := range localities {
		added := r.pin(locality)
		pinned, toUnpin = append(pinned, added), append(toUnpin, &added.locality)
	}
	generation := r.takeGeneration()
	r.mutex.Unlock()
	defer r.Unpin(toUnpin)
	slices.Sort(buckets)
	err = r.sendCatalogChange(pinned, state.CatalogOperation{Generation: generation})
	if err != nil || next == "" {
		r.isRebuilding.Store(false)
	}
	return next, slices.Compact(buckets), err
}

// forgetRegistrations makes the next put to each locality add its record again. It returns the pinned
// localities, whose puts may be past that step.
func (r *Registry) forgetRegistrations() (pinned []tile.RoutingKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.localities, func(_ tile.RoutingKey, known *registration) bool { return known.pinCount == 0 })
	return slices.Sorted(maps.Keys(r.localities))
}
