package control

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// joinerRetention exceeds the time in which an empty node asks each of its seeds.
const joinerRetention = time.Minute

// joinerSet is the addresses of the empty nodes that have recently asked this node for its membership.
type joinerSet struct {
	mutex   sync.Mutex
	askedAt map[string]time.Duration
}

func (j *joinerSet) addAddress(address string, now time.Duration) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.askedAt == nil {
		j.askedAt = map[string]time.Duration{}
	}
	j.askedAt[address] = now
}

func (j *joinerSet) listAddresses(now time.Duration) []string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	maps.DeleteFunc(j.askedAt, func(_ string, askedAt time.Duration) bool { return now-askedAt > joinerRetention })
	return slices.Sorted(maps.Keys(j.askedAt))
}
