package replication

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// registry is a copy-on-write map with lock-free reads and a deterministic order.
type registry[K ~uint32, V any] struct {
	mutex   sync.Mutex
	current atomic.Pointer[registryVersion[K, V]]
}

type registryVersion[K ~uint32, V any] struct {
	byKey   map[K]*V
	ordered []*V
}

func (r *registry[K, V]) get(key K) *V {
	if current := r.current.Load(); current != nil {
		return current.byKey[key]
	}
	return nil
}

// list returns the values in key order. The result must not be modified.
func (r *registry[K, V]) list() []*V {
	if current := r.current.Load(); current != nil {
		return current.ordered
	}
	return nil
}

// update replaces the value of key, which is nil if absent, with the result of getReplacement.
func (r *registry[K, V]) update(key K, getReplacement func(previous *V) *V) *V {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := &registryVersion[K, V]{byKey: map[K]*V{}}
	if current := r.current.Load(); current != nil {
		maps.Copy(next.byKey, current.byKey)
	}
	value := getReplacement(next.byKey[key])
	if next.byKey[key] = value; value == nil {
		delete(next.byKey, key)
	}
	for _, orderedKey := range slices.Sorted(maps.Keys(next.byKey)) {
		next.ordered = append(next.ordered, next.byKey[orderedKey])
	}
	r.current.Store(next)
	return value
}

func (r *registry[K, V]) set(key K, value *V) { r.update(key, func(*V) *V { return value }) }
