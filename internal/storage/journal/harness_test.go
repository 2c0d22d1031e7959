package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/sim"
)

const testExtentSize = 64 << 10

// harness runs one journal after another on one MemoryDisk.
type harness struct {
	Journal
	t         *testing.T
	world     *sim.World
	main      *sim.Process
	process   *sim.Process
	disk      *device.MemoryDisk
	capacity  int64
	replayed  map[Sequence][]byte
	failures  []error
	hasLevel3 bool
}

func runSimulation(t *testing.T, seed uint64, test func(h *harness)) (traceHash uint64) {
	t.Helper()
	h := &harness{t: t, world: sim.NewWorld(seed), disk: device.NewMemoryDisk(), capacity: 16 * testExtentSize}
	h.requireNoError(h.world.Run(time.Hour, func(main *sim.Process) {
		h.main = main
		h.requireNoError(h.openJournal())
		test(h)
	}))
	return h.world.GetTraceHash()
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// startOpen opens a journal in a new process and passes the result to onOpen.
func (h *harness) startOpen(onOpen func(error)) {
	process := h.world.NewProcess()
	h.process, h.replayed = process, map[Sequence][]byte{}
	process.Go(func() {
		var err error
		config := Config{
			Scheduler: process, Disk: h.disk.Attach(process), Capacity: h.capacity, ExtentSize: testExtentSize,
			HasLevel3: func() bool { return h.hasLevel3 },
			OnFailure: func(err error) { h.failures = append(h.failures, err) },
		}
		var previous Sequence
		h.Journal, err = Open(config, func(sequence Sequence, log []byte) error {
			if previous != 0 && sequence != previous+1 {
				h.t.Fatalf("replayed record %d after %d", sequence, previous)
			}
			h.replayed[sequence], previous = log, sequence
			return nil
		})
		onOpen(err)
	})
}

func (h *harness) openJournal() (err error) {
	done := h.main.NewSignal()
	h.startOpen(func(result error) {
		err = result
		done.Notify()
	})
	done.Wait(context.Background(), sched.Forever)
	return err
}

func (h *harness) restartJournal() error {
	h.process.Kill()
	h.disk.Crash(h.world.Rand)
	return h.openJournal()
}

func (h *harness) sleep(duration time.Duration) { sched.Sleep(h.main, duration) }

// makeContent returns random bytes that depend only on seed.
func makeContent(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

func makeID(index uint64) PayloadID { return PayloadID{Shard: 3, Term: 2, Index: index} }

func makePayload(id PayloadID, content []byte) Payload {
	split := len(content) / 3
	return Payload{ID: id, Parts: [][]byte{content[:split], content[split:]}, Checksum: wire.Checksum(content)}
}

func makeLog(index uint64) []byte { return makeContent(^index, 40) }

func makeRecord(index uint64, size int) Record {
	return Record{Log: makeLog(index), Payloads: []Payload{makePayload(makeID(index), makeContent(index, size))}}
}

func commitRecord(scheduler sched.Scheduler, journal Journal, record Record) Sequence {
	done := scheduler.NewSignal()
	record.OnDurable = done.Notify
	sequence := journal.Append(record)
	done.Wait(context.Background(), sched.Forever)
	return sequence
}

// commitRecords commits one frame for each index from first to last.
func (h *harness) commitRecords(first, last uint64, size int) {
	for index := first; index <= last; index++ {
		commitRecord(h.main, h.Journal, makeRecord(index, size))
	}
}

func (h *harness) requirePayload(index uint64, size int) {
	h.t.Helper()
	content, err := h.ReadPayload(makeID(index), 0, -1, device.CauseRead)
	if err != nil || !bytes.Equal(content, makeContent(index, size)) {
		h.t.Fatalf("payload %d has wrong content or error %v", index, err)
	}
}

// corruptContent damages the only copy of content, at distance from its start.
func (h *harness) corruptContent(content []byte, distance int64) {
	h.t.Helper()
	locations := h.disk.FindBytes(content)
	if len(locations) != 1 || !h.disk.CorruptBytes(locations[0].Name, locations[0].Offset+distance, 1) {
		h.t.Fatalf("content is at %v, expected one location", locations)
	}
}
