package journal

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

var seedCount = flag.Int("seeds", 48, "number of seeds of TestCrashesMatchModel")

type modelPayload struct {
	id         PayloadID
	content    []byte
	isReleased bool
}

type modelRecord struct {
	log      []byte
	payloads []*modelPayload
}

// crashModel knows every record that was appended and not lost in a crash.
type crashModel struct {
	*harness
	records          []modelRecord
	live             map[uint64]*modelPayload
	durableSequence  Sequence
	releasedSequence Sequence
	contentCount     uint64
}

func (m *crashModel) makeUniqueContent(size int) []byte {
	m.contentCount++
	return makeContent(m.contentCount, size)
}

func (m *crashModel) pickLivePayload() *modelPayload {
	if len(m.live) == 0 {
		return nil
	}
	indexes := slices.Sorted(maps.Keys(m.live))
	// The bias towards new payloads leaves old ones scattered over the extents.
	return m.live[indexes[max(m.world.Rand.IntN(len(indexes)), m.world.Rand.IntN(len(indexes)))]]
}

func (m *crashModel) appendRecord() {
	random := m.world.Rand
	expected := modelRecord{log: m.makeUniqueContent(16 + random.IntN(1<<random.IntN(14)))}
	sequence := Sequence(len(m.records) + 1)
	record := Record{Log: expected.log, MaxDelay: time.Duration(random.IntN(2)*random.IntN(3)) * time.Millisecond, OnDurable: func() {
		if sequence != m.durableSequence+1 {
			m.t.Fatalf("OnDurable of %d follows %d", sequence, m.durableSequence)
		}
		m.durableSequence = sequence
	}}
	record.NeedsConfirmation = random.IntN(2) == 0
	if random.IntN(10) == 0 {
		record.Cause = device.CauseRepair
	}
	for range random.IntN(3) {
		payload := &modelPayload{content: m.makeUniqueContent(random.IntN(1 << (10 + random.IntN(8))))}
		payload.id = makeID(m.contentCount)
		if replaced := m.pickLivePayload(); replaced != nil && random.IntN(10) == 0 && len(expected.payloads) == 0 {
			payload.id = replaced.id
		}
		m.live[payload.id.Index] = payload
		expected.payloads = append(expected.payloads, payload)
		appended := makePayload(payload.id, payload.content)
		appended.Fragment = uint8(m.contentCount % 4)
		record.Payloads = append(record.Payloads, appended)
	}
	m.records = append(m.records, expected)
	if actual := m.Append(record); actual != sequence {
		m.t.Fatalf("Append returned %d, expected %d", actual, sequence)
	}
}

// releasePayloadID marks every version of id, because a crash may bring back any of them.
func (m *crashModel) releasePayloadID(id PayloadID) {
	for _, record := range m.records {
		for _, payload := range record.payloads {
			payload.isReleased = payload.isReleased || payload.id == id
		}
	}
	delete(m.live, id.Index)
	m.ReleasePayload(id)
}

func (m *crashModel) runWriter() {
	for random := m.world.Rand; ; sched.Sleep(m.process, time.Duration(random.IntN(300))*time.Microsecond) {
		usage := m.GetUsage()
		if payload := m.pickLivePayload(); payload != nil && (usage.LivePayloads > m.capacity/3 || random.IntN(3) == 0) {
			m.releasePayloadID(payload.id)
		}
		if random.IntN(20) == 0 {
			m.releasedSequence = max(m.releasedSequence, Sequence(max(1, len(m.records)+1-random.IntN(8))))
			m.ReleaseLog(m.releasedSequence)
		}
		if usage.Queued < 2*testExtentSize {
			m.appendRecord()
		}
	}
}

func (m *crashModel) runReader() {
	for random := m.world.Rand; ; sched.Sleep(m.process, 200*time.Microsecond) {
		if payload := m.pickLivePayload(); payload != nil {
			offset := random.IntN(len(payload.content) + 1)
			length := random.IntN(len(payload.content) - offset + 1)
			content, err := m.ReadPayload(payload.id, offset, length, device.CauseRead)
			if err != nil || !bytes.Equal(content, payload.content[offset:][:length]) {
				m.t.Fatalf("payload %v has wrong content or error %v", payload.id, err)
			}
		}
	}
}

func (m *crashModel) runEraser() {
	for {
		sched.Sleep(m.process, time.Duration(m.world.Rand.IntN(150))*time.Millisecond)
		var patterns [][]byte
		for index, record := range m.records {
			if index < len(m.records)-12 {
				continue
			}
			if Sequence(index+1) < m.releasedSequence {
				patterns = append(patterns, record.log[:16])
			}
			for _, payload := range record.payloads {
				if payload.isReleased && len(payload.content) >= 16 {
					patterns = append(patterns, payload.content[:16])
				}
			}
		}
		err := m.Erase()
		if errors.Is(err, device.ErrNoSpace) {
			continue
		}
		m.requireNoError(err)
		for _, pattern := range patterns {
			if locations := m.disk.FindBytes(pattern); len(locations) > 0 {
				m.t.Fatalf("released bytes remain at %v after Erase", locations)
			}
		}
	}
}

// verifyRecovery compares the reopened journal with the model, and adopts its surviving prefix.
func (m *crashModel) verifyRecovery() {
	last := m.GetDurableSequence()
	if last < m.durableSequence || int(last) > len(m.records) {
		m.t.Fatalf("recovered %d records, expected %d to %d", last, m.durableSequence, len(m.records))
	}
	m.records, m.durableSequence, m.releasedSequence = m.records[:last], last, min(m.releasedSequence, last+1)
	newest := map[uint64]*modelPayload{}
	for index, record := range m.records {
		sequence := Sequence(index + 1)
		if log, isReplayed := m.replayed[sequence]; (isReplayed || sequence >= m.releasedSequence) && !bytes.Equal(log, record.log) {
			m.t.Fatalf("record %d is missing or wrong", sequence)
		}
		for _, payload := range record.payloads {
			newest[payload.id.Index] = payload
		}
	}
	m.ReleaseLog(m.releasedSequence)
	for _, id := range m.ListPayloads() {
		if payload := newest[id.Index]; payload == nil {
			m.t.Fatalf("payload %v of a lost record is listed", id)
		} else if payload.isReleased {
			m.ReleasePayload(id)
		}
	}
	maps.DeleteFunc(newest, func(_ uint64, payload *modelPayload) bool { return payload.isReleased })
	m.live = newest
	var liveSize int64
	for _, index := range slices.Sorted(maps.Keys(m.live)) {
		content, err := m.ReadPayload(makeID(index), 0, -1, device.CauseRead)
		if err != nil || !bytes.Equal(content, m.live[index].content) {
			m.t.Fatalf("recovered payload %d has wrong content or error %v", index, err)
		}
		liveSize += int64(len(content))
	}
	if actual := m.GetUsage().LivePayloads; actual != liveSize {
		m.t.Fatalf("LivePayloads is %d, expected %d", actual, liveSize)
	}
}

// killProcess is a power loss in three of four cases, and otherwise leaves unsynced writes readable.
func (m *crashModel) killProcess() {
	m.process.Kill()
	if m.world.Rand.IntN(4) > 0 {
		m.disk.Crash(m.world.Rand)
	}
}

func runCrashes(h *harness) {
	m := &crashModel{harness: h, live: map[uint64]*modelPayload{}, releasedSequence: 1}
	random := h.world.Rand
	h.disk.EnableTornBlocks()
	for range 12 {
		h.hasLevel3 = h.hasLevel3 || random.IntN(4) == 0
		h.process.Go(m.runWriter)
		h.process.Go(m.runReader)
		h.process.Go(m.runEraser)
		if random.IntN(6) == 0 {
			h.disk.SetCapacity(h.disk.GetAllocatedSize())
			h.sleep(20 * time.Millisecond)
			h.disk.SetCapacity(0)
			h.sleep(100 * time.Millisecond)
		}
		h.sleep(time.Duration(random.IntN(100<<random.IntN(11))) * time.Microsecond)
		m.killProcess()
		for random.IntN(3) == 0 {
			h.startOpen(h.requireNoError)
			h.sleep(time.Duration(random.IntN(4000)) * time.Microsecond)
			m.killProcess()
		}
		h.requireNoError(h.openJournal())
		m.verifyRecovery()
	}
	h.requireNoError(errors.Join(h.failures...))
}

func TestCrashesMatchModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, runCrashes)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	if first, second := runSimulation(t, 7, runCrashes), runSimulation(t, 7, runCrashes); first != second {
		t.Fatalf("trace hashes are %x and %x, expected equal", first, second)
	}
}
