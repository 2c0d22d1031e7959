package bench

import (
	"slices"
	"sync"
	"sync/atomic"
)

// tileState is the model of one tile. Its history is puts of versions 1, 2, ... and then at most
// one successful delete, with one mutation in flight at a time. A read must return a state from
// the last one acknowledged before it started to the last one sent before it ended. A mutation
// with an unknown outcome stays sent and is never acknowledged.
type tileState uint32

const (
	versionBits           = 14
	maxVersion            = 1<<versionBits - 1
	deleteSent  tileState = 1 << (2 * versionBits)
	deleteAcked           = deleteSent << 1
	inFlight              = deleteSent << 2
	// refused distinguishes a tile whose first put was refused from one that was never selected.
	refused = deleteSent << 3

	// preloadedState has version 1 sent and acknowledged.
	preloadedState tileState = 1<<versionBits | 1
)

func (s tileState) getSentVersion() int  { return int(s & maxVersion) }
func (s tileState) getAckedVersion() int { return int(s >> versionBits & maxVersion) }

// isLive reports that the tile certainly exists and has no mutation in flight.
func (s tileState) isLive() bool { return s.getAckedVersion() > 0 && s&(deleteSent|inFlight) == 0 }

// mayExist reports that a put was sent and no delete is acknowledged.
func (s tileState) mayExist() bool { return s.getSentVersion() > 0 && s&deleteAcked == 0 }

type slide struct {
	number int
	states []atomic.Uint32
	// unwrittenCount is the tiles whose first put has not returned.
	unwrittenCount atomic.Int64
}

type tileRef struct {
	slide *slide
	index int
}

func (t tileRef) loadState() tileState       { return tileState(t.slide.states[t.index].Load()) }
func (t tileRef) storeState(state tileState) { t.slide.states[t.index].Store(uint32(state)) }

// beginPut marks the next version as sent. It fails during another mutation and after a delete.
func (t tileRef) beginPut() (previous tileState, isBegun bool) {
	previous = t.loadState()
	if previous&(inFlight|deleteSent) != 0 || previous.getSentVersion() == maxVersion {
		return previous, false
	}
	return previous, t.slide.states[t.index].CompareAndSwap(uint32(previous), uint32((previous+1)|inFlight))
}

// beginDelete marks a delete as sent. It fails during another mutation.
func (t tileRef) beginDelete() (previous tileState, isBegun bool) {
	return t.beginDeleteUnless(inFlight)
}

// beginFirstDelete also fails if another request has deleted the tile since it was selected.
func (t tileRef) beginFirstDelete() (previous tileState, isBegun bool) {
	return t.beginDeleteUnless(inFlight | deleteAcked)
}

func (t tileRef) beginDeleteUnless(blockingFlags tileState) (previous tileState, isBegun bool) {
	previous = t.loadState()
	if previous&blockingFlags != 0 {
		return previous, false
	}
	return previous, t.slide.states[t.index].CompareAndSwap(uint32(previous), uint32(previous|deleteSent|inFlight))
}

// acknowledge ends the mutation in flight as successful.
func (t tileRef) acknowledge() {
	state := t.loadState() &^ inFlight
	if state&deleteSent != 0 {
		t.storeState(state | deleteAcked)
		return
	}
	version := state & maxVersion
	t.storeState(version<<versionBits | version)
}

// abandon ends the mutation in flight with an unknown outcome.
func (t tileRef) abandon() { t.storeState(t.loadState() &^ inFlight) }

// population is the slides of a run. Its getters return snapshots that are never modified.
type population struct {
	slideTileCount int

	mutex sync.Mutex
	all   []*slide
	// complete is the slides that are fully written and not yet chosen for expiry, oldest first.
	complete []*slide
}

func (p *population) createSlide() *slide {
	created := &slide{states: make([]atomic.Uint32, p.slideTileCount)}
	created.unwrittenCount.Store(int64(p.slideTileCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	created.number = len(p.all)
	p.all = append(p.all, created)
	return created
}

// markWritten records that the first puts of tileCount tiles have returned.
func (p *population) markWritten(written *slide, tileCount int) {
	if written.unwrittenCount.Add(-int64(tileCount)) == 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.complete = append(p.complete, written)
	}
}

func (p *population) getAll() []*slide {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clip(p.all)
}

func (p *population) getComplete() []*slide {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clip(p.complete)
}

// takeOldest removes the oldest complete slide, or returns nil if at most keptCount remain.
func (p *population) takeOldest(keptCount int) *slide {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.complete) <= keptCount {
		return nil
	}
	oldest := p.complete[0]
	p.complete = p.complete[1:]
	return oldest
}
