package catalog

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// A prefix delete fences each locality that has a catalog record, at the locality's leader. So if a locality has had its
// record and its leader since some time, that leader knows every prefix delete that has started later and has reached
// it. One that reaches it only after a put's check rejects the put's fence, or waits for the put and deletes its tile.
// Such a put needs no query, which would make all late puts of a bucket wait for one shard.

// localityTimes has, for each hash of a locality, the last time at which this term has fenced one or added its record.
type localityTimes [1024]time.Duration

func (t *localityTimes) getEntry(locality tile.RoutingKey) *time.Duration {
	return &t[xxh3.HashString(string(locality))%uint64(len(t))]
}

// noteLocalityEvent precedes a fence of localities, and follows the addition of their records.
func (r *Registry) noteLocalityEvent(localities ...tile.RoutingKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.term.Now()
	for _, locality := range localities {
		*r.eventTimes.getEntry(locality) = now
	}
}

// FenceLocalities is Sequencer.FenceLocalities for a prefix delete.
func (r *Registry) FenceLocalities(localities ...tile.RoutingKey) {
	r.noteLocalityEvent(localities...)
	r.term.Sequencer.FenceLocalities(localities...)
}

// isUnfencedSince reports whether the localities have had their records and this leader from the local time since on,
// and no prefix delete has reached them in that time.
func (r *Registry) isUnfencedSince(localities []tile.RoutingKey, since time.Duration) bool {
	lastEventAt := r.term.GetStartedAt()
	// An addition is noted before its record counts here, so the times are read last.
	if lastEventAt > since || slices.ContainsFunc(localities, func(locality tile.RoutingKey) bool { return !r.hasRecord(locality) }) {
		return false
	}
	r.mutex.Lock()
	for _, locality := range localities {
		lastEventAt = max(lastEventAt, *r.eventTimes.getEntry(locality))
	}
	r.mutex.Unlock()
	return lastEventAt <= since && r.term.Clock.ConfirmTime(lastEventAt, since) <= since
}

// hasRecord reports whether the catalog is known to have the record of locality.
func (r *Registry) hasRecord(locality tile.RoutingKey) bool {
	r.mutex.Lock()
	isRegistered := r.localities[locality] != nil && r.localities[locality].isRegistered
	r.mutex.Unlock()
	if isRegistered {
		return true
	}
	isEmpty, err := r.isEmpty(locality)
	return err == nil && !isEmpty
}

// isEmpty reports whether locality has no tile in this node's index.
func (r *Registry) isEmpty(locality tile.RoutingKey) (isEmpty bool, err error) {
	err = r.term.Index.Read(tileindex.GetLocalityRange(locality), func(index *tileindex.Reader) { isEmpty = !index.Seek(locality) })
	return isEmpty, err
}
