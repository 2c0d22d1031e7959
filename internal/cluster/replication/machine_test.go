package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// A command is one of these bytes and a varint: the seed of the payload, or the index through which
// payloads are released.
const (
	commandPut = iota
	commandSeal
)

func generatePayload(seed uint64, size int) []byte {
	payload := make([]byte, size+8)
	random := rand.NewPCG(seed, 1)
	for offset := 0; offset < size; offset += 8 {
		binary.LittleEndian.PutUint64(payload[offset:], random.Uint64())
	}
	return payload[:size]
}

func newPut(seed uint64, size int) Proposal {
	payload := generatePayload(seed, size)
	return Proposal{Command: wire.AppendUvarint([]byte{commandPut}, seed), Payload: [][]byte{payload[:size/2], payload[size/2:]}}
}

func newSeal(throughIndex uint64) Proposal {
	return Proposal{Command: wire.AppendUvarint([]byte{commandSeal}, throughIndex)}
}

// groupHistory is what all replicas of a group have applied, and the highest term that has served.
type groupHistory struct {
	mutex       sync.Mutex
	digests     []uint32
	leadingTerm uint64
}

func (h *groupHistory) recordDigest(entryCount int, digest uint32) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entryCount == len(h.digests)+1 {
		h.digests = append(h.digests, digest)
	}
	if entryCount > len(h.digests) || h.digests[entryCount-1] != digest {
		return fmt.Errorf("entry number %d differs between replicas", entryCount)
	}
	return nil
}

type testApplication struct {
	store     kv.Store
	histories []*groupHistory
	machines  registry[clustermap.ShardID, testMachine]
}

func (a *testApplication) GetSpans(shard clustermap.Shard) []kv.Span {
	return []kv.Span{
		{Start: []byte{'s', byte(shard.ID)}, End: []byte{'s', byte(shard.ID) + 1}},
		{Start: []byte{'t', byte(shard.ID)}, End: []byte{'t', byte(shard.ID) + 1}},
	}
}

func (a *testApplication) NewStateMachine(shard clustermap.Shard, replica Replica) StateMachine {
	machine := &testMachine{application: a, shard: shard, replica: replica}
	a.machines.set(shard.ID, machine)
	return machine
}

// testMachine keeps a digest of all entries, and one record for each retained payload.
type testMachine struct {
	application *testApplication
	shard       clustermap.Shard
	replica     Replica

	mutex      sync.Mutex
	term       uint64
	entryCount int
	digest     uint32
	retained   []PayloadRef
	// waiters are called with true once their index is applied, or with false by StopLeading.
	waiters map[uint64]func(isApplied bool)
}

func (m *testMachine) getPayloadKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'t', byte(m.shard.ID)}, index)
}

func (m *testMachine) Load(uint64) ([]PayloadRef, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.entryCount, m.digest, m.retained, m.waiters = 0, 0, nil, map[uint64]func(bool){}
	for _, span := range m.application.GetSpans(m.shard) {
		iterator, err := m.application.store.NewIterator(span)
		if err != nil {
			return nil, err
		}
		for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
			if value := wire.NewReader(iterator.Value()); span.Start[0] == 's' {
				m.entryCount, m.digest = int(value.Uvarint()), uint32(value.Uvarint())
			} else {
				m.retained = append(m.retained, PayloadRef{value.Uvarint(), value.Uvarint(), int(value.Uvarint()), uint32(value.Uvarint())})
			}
		}
		if err := iterator.Close(); err != nil {
			return nil, err
		}
	}
	return m.retained, nil
}

func (m *testMachine) Apply(entries []Entry, batch kv.Batch) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		p := entry.Payload
		value := appendUvarints(nil, p.Term, entry.Index, uint64(p.Size), uint64(p.Checksum))
		m.entryCount, m.digest = m.entryCount+1, wire.Checksum(wire.AppendUint32(nil, m.digest), value, entry.Command)
		if err := m.application.histories[m.shard.ID].recordDigest(m.entryCount, m.digest); err != nil {
			return err
		}
		if p.Size > 0 {
			m.retained = append(m.retained, p)
			batch.Set(m.getPayloadKey(p.Index), value)
		}
		if entry.Command[0] == commandSeal {
			for last := wire.NewReader(entry.Command[1:]).Uvarint(); len(m.retained) > 0 && m.retained[0].Index <= last; m.retained = m.retained[1:] {
				batch.Delete(m.getPayloadKey(m.retained[0].Index))
				m.replica.ReleasePayload(m.retained[0].Index)
			}
		}
		if waiter := m.waiters[entry.Index]; waiter != nil {
			delete(m.waiters, entry.Index)
			waiter(true)
		}
	}
	batch.Set([]byte{'s', byte(m.shard.ID)}, appendUvarints(nil, uint64(m.entryCount), uint64(m.digest)))
	return batch.Commit()
}

func (m *testMachine) StartLeading(term, _ uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.term = term
	history := m.application.histories[m.shard.ID]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.leadingTerm = max(history.leadingTerm, term)
}

func (m *testMachine) StopLeading() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.term = 0
	for _, index := range slices.Sorted(maps.Keys(m.waiters)) {
		m.waiters[index](false)
	}
	clear(m.waiters)
}

func (m *testMachine) Close() { m.application.machines.set(m.shard.ID, nil) }

func (m *testMachine) getState() (term uint64, retained []PayloadRef) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.term, m.retained
}

var errUnknownOutcome = errors.New("outcome is unknown")

// commitProposal returns nil once the proposal is applied.
func (m *testMachine) commitProposal(scheduler sched.Scheduler, proposal Proposal) error {
	done := scheduler.NewSignal()
	var isApplied atomic.Bool
	m.mutex.Lock()
	index, err := m.replica.Propose(m.term, proposal)
	if err == nil {
		m.waiters[index] = func(result bool) { isApplied.Store(result); done.Notify() }
	}
	m.mutex.Unlock()
	if err == nil && (!done.Wait(context.Background(), time.Second) || !isApplied.Load()) {
		return errUnknownOutcome
	}
	return err
}
