package kv

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// maxUnflushedBatches bounds the states that Memory keeps for Crash.
	maxUnflushedBatches = 4096
	memoryTableKeyCount = 8
	memoryFlushTime     = 500 * time.Microsecond
)

var errDetached = errors.New("store was attached before the last crash")

// Memory is a deterministic store for tests. It outlives the processes that attach it.
type Memory struct {
	mutex sync.Mutex
	// states holds the durable state, then the state after each later batch.
	states       []*treap
	flushedCount int
	crashCount   int
	isOverloaded bool
	err          error
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{states: []*treap{nil}} }

// Attach returns the store as one process sees it. After the next Crash, its methods fail.
func (m *Memory) Attach(scheduler sched.Scheduler) Store {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &memoryStore{memory: m, scheduler: scheduler, crashCount: m.crashCount}
}

// Crash keeps a random prefix of the batches after the last Flush, and often none of them.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.crashCount++
	m.states = []*treap{m.states[random.IntN(2)*random.IntN(len(m.states))]}
}

// Clone returns an independent copy, without the injected faults.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{states: slices.Clone(m.states)}
}

// SetOverloaded sets the result of IsOverloaded.
func (m *Memory) SetOverloaded(isOverloaded bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOverloaded = isOverloaded
}

// InjectError makes every later operation fail with err. A nil err removes the fault.
func (m *Memory) InjectError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.err = err
}

// flushBatches makes the first batchCount batches since the store's creation durable.
func (m *Memory) flushBatches(batchCount int) {
	if batchCount > m.flushedCount {
		m.states = slices.Delete(m.states, 0, batchCount-m.flushedCount)
		m.flushedCount = batchCount
	}
}

type memoryStore struct {
	memory     *Memory
	scheduler  sched.Scheduler
	crashCount int
}

func (s *memoryStore) runLocked(operation func(m *Memory)) error {
	m := s.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.crashCount != m.crashCount {
		return errDetached
	}
	if m.err == nil {
		operation(m)
	}
	return m.err
}

func (s *memoryStore) NewIterator(span Span) (Iterator, error) {
	return s.NewSnapshot().NewIterator(span)
}

func (s *memoryStore) NewBatch() Batch { return &memoryBatch{store: s} }

func (s *memoryStore) NewSnapshot() Snapshot {
	snapshot := &memorySnapshot{}
	snapshot.err = s.runLocked(func(m *Memory) { snapshot.root = m.states[len(m.states)-1] })
	return snapshot
}

func (s *memoryStore) Flush() error {
	batchCount := 0
	if err := s.runLocked(func(m *Memory) { batchCount = m.flushedCount + len(m.states) - 1 }); err != nil {
		return err
	}
	sched.Sleep(s.scheduler, memoryFlushTime+time.Duration(s.scheduler.Random()%uint64(4*memoryFlushTime)))
	return s.runLocked(func(m *Memory) { m.flushBatches(batchCount) })
}

func (s *memoryStore) Compact(Span, *KeyPattern) error { return s.Flush() }

func (*memoryStore) IsolateSpans(Span, []Span) {}

func (*memoryStore) FindTableEnd([]byte) []byte { return nil }

func (s *memoryStore) IsOverloaded() bool {
	s.memory.mutex.Lock()
	defer s.memory.mutex.Unlock()
	return s.memory.isOverloaded
}

type memoryBatch struct {
	store   *memoryStore
	changes []func(*treap) *treap
}

func (b *memoryBatch) Set(key, value []byte) {
	key, value = bytes.Clone(key), bytes.Clone(value)
	b.changes = append(b.changes, func(root *treap) *treap { return root.setEntry(key, value) })
}

func (b *memoryBatch) Delete(key []byte) {
	b.DeleteSpan(Span{Start: key, End: append(slices.Clip(key), 0)})
}

func (b *memoryBatch) DeleteSpan(span Span) {
	span = Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	b.changes = append(b.changes, func(root *treap) *treap { return root.deleteSpan(span) })
}

func (b *memoryBatch) Commit() error {
	return b.store.runLocked(func(m *Memory) {
		root := m.states[len(m.states)-1]
		for _, change := range b.changes {
			root = change(root)
		}
		m.states = append(m.states, root)
		if len(m.states) > maxUnflushedBatches {
			m.flushBatches(m.flushedCount + maxUnflushedBatches/2)
		}
	})
}

func (s *memoryStore) NewLoader() Loader { return &memoryLoader{memoryBatch{store: s}} }

// memoryLoader commits every few keys, so that a crash or Abort leaves a part of them.
type memoryLoader struct{ memoryBatch }

func (l *memoryLoader) Add(key, value []byte) error {
	l.Set(key, value)
	if len(l.changes) < memoryTableKeyCount {
		return nil
	}
	return l.EndTable()
}

func (l *memoryLoader) EndTable() error {
	defer func() { l.changes = nil }()
	return l.Commit()
}

func (*memoryLoader) Abort() error { return nil }

type memorySnapshot struct {
	root *treap
	err  error
}

func (s *memorySnapshot) NewIterator(span Span) (Iterator, error) {
	if s.err != nil {
		return nil, s.err
	}
	return &memoryIterator{root: s.root, span: Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}}, nil
}

func (s *memorySnapshot) Close() error { return nil }

// memoryIterator returns copies and overwrites them at its next move, so that a caller that
// retains a slice fails as it would with Pebble.
type memoryIterator struct {
	root       *treap
	span       Span
	current    *treap
	key, value []byte
}

func (i *memoryIterator) moveTo(node *treap) bool {
	clear(i.key)
	clear(i.value)
	if node == nil || i.span.End != nil && bytes.Compare(node.key, i.span.End) >= 0 {
		i.current = nil
		return false
	}
	i.current, i.key, i.value = node, append(i.key[:0], node.key...), append(i.value[:0], node.value...)
	return true
}

func (i *memoryIterator) Find(key []byte) ([]byte, bool) {
	node := i.root.findCeiling(key, true)
	if node == nil || !bytes.Equal(node.key, key) || bytes.Compare(key, i.span.Start) < 0 {
		node = nil
	}
	if !i.moveTo(node) {
		return nil, false
	}
	i.current = nil
	return i.value, true
}

func (i *memoryIterator) SetSpan(span Span) {
	i.span = Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	i.moveTo(nil)
}

func (i *memoryIterator) Clone(span Span) Iterator {
	cloned := &memoryIterator{root: i.root}
	cloned.SetSpan(span)
	return cloned
}

func (i *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.span.Start) < 0 {
		key = i.span.Start
	}
	return i.moveTo(i.root.findCeiling(key, true))
}

func (i *memoryIterator) Next() bool {
	return i.current != nil && i.moveTo(i.root.findCeiling(i.current.key, false))
}

func (i *memoryIterator) Key() []byte { return i.key }

func (i *memoryIterator) Value() []byte { return i.value }

func (i *memoryIterator) Close() error {
	i.moveTo(nil)
	return nil
}

// GetTableSize implements Store. Nothing is compacted.
func (s *memoryStore) GetTableSize() int64 { return 0 }

// ReclaimDeleted implements Store.
func (s *memoryStore) ReclaimDeleted() error { return nil }
