package journal

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func TestRecoveryClassifiesDamage(t *testing.T) {
	const size = 6000
	damageLog := func(index uint64) func(*harness) { return func(h *harness) { h.corruptContent(makeLog(index), 0) } }
	damagePayload := func(index uint64) func(*harness) {
		return func(h *harness) { h.corruptContent(makeContent(index, 32), 100) }
	}
	damageHeader := func(index uint64) func(*harness) {
		return func(h *harness) { h.corruptContent(makeContent(index, 32), -20) }
	}
	removeFile := func(name string) func(*harness) {
		return func(h *harness) { h.requireNoError(h.disk.Attach(h.main).Remove(name)) }
	}
	for _, test := range []struct {
		name                      string
		damage                    func(*harness)
		isIdle, isCorrupt         bool
		recordCount, payloadCount int
	}{
		{name: "older log", damage: damageLog(12), isCorrupt: true},
		{name: "older header", damage: damageHeader(18), isCorrupt: true},
		{name: "first header of the last extent", damage: damageHeader(17), isCorrupt: true},
		{name: "last frame of an older extent", damage: damageHeader(16), isCorrupt: true},
		{name: "missing extent", damage: removeFile("journal-00000001"), isCorrupt: true},
		{name: "missing manifest", damage: removeFile(manifestName), isCorrupt: true},
		{name: "older payload", damage: damagePayload(12), recordCount: 20, payloadCount: 19},
		{name: "torn payload", damage: damagePayload(20), recordCount: 19, payloadCount: 19},
		{name: "torn log", damage: damageLog(20), recordCount: 19, payloadCount: 19},
		{name: "torn header", damage: damageHeader(20), recordCount: 19, payloadCount: 19},
		{name: "last log after idle time", damage: damageLog(20), isIdle: true, isCorrupt: true},
		{name: "last payload after idle time", damage: damagePayload(20), isIdle: true, recordCount: 20, payloadCount: 19},
		{name: "one manifest copy", damage: func(h *harness) { h.disk.CorruptBytes(manifestName, 3, 1) }, recordCount: 20, payloadCount: 20},
		{name: "payload before a torn frame", damage: func(h *harness) {
			damagePayload(19)(h)
			damagePayload(20)(h)
		}, recordCount: 19, payloadCount: 18},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSimulation(t, 1, func(h *harness) {
				h.commitRecords(1, 20, size)
				if test.isIdle {
					h.sleep(2 * idleTime)
				}
				test.damage(h)
				// A second recovery must come to the same result.
				for range 2 {
					err := h.restartJournal()
					if test.isCorrupt != errors.Is(err, ErrCorrupt) || !test.isCorrupt && err != nil {
						t.Fatalf("Open returned %v, expected corruption: %t", err, test.isCorrupt)
					}
					if err == nil && (len(h.replayed) != test.recordCount || len(h.ListPayloads()) != test.payloadCount) {
						t.Fatalf("recovered %d records and %d payloads, expected %d and %d", len(h.replayed), len(h.ListPayloads()), test.recordCount, test.payloadCount)
					}
				}
			})
		})
	}
}

func TestTornFrameIsNotResurrected(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 2, 6000)
		h.corruptContent(makeContent(2, 32), 100)
		h.requireNoError(h.restartJournal())
		// An oversized record leaves the torn frame's extent.
		h.commitRecords(7, 8, 2*testExtentSize)
		h.requireNoError(h.restartJournal())
		if frames, _ := ListFrames(h.main, h.disk.Attach(h.main)); len(frames) != 3 || !bytes.Equal(h.replayed[2], makeLog(7)) {
			t.Fatalf("frames are %+v, expected 3 without the torn one", frames)
		}
	})
}

func TestNewerVersionIsRefused(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		block := device.AllocateBuffer(device.BlockSize)
		block[0] = formatVersion + 1
		wire.AppendUint32(block[:manifestSize-checksumSize], wire.Checksum(block[:manifestSize-checksumSize]))
		file, err := h.disk.Attach(h.main).Open(manifestName)
		h.requireNoError(err)
		h.requireNoError(errors.Join(file.WriteAt(block, 0, device.CauseJournal), file.Sync()))
		if err := h.restartJournal(); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "version is 2") {
			t.Fatalf("Open returned %v, expected a version error", err)
		}
	})
}

func TestPayloadErrors(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 2, 100)
		if _, err := h.ReadPayload(makeID(1), 50, 51, device.CauseRead); err == nil {
			t.Fatal("a read past the payload succeeded")
		}
		h.corruptContent(makeContent(1, 32), 0)
		h.requireNoError(h.VerifyPayload(makeID(2)))
		if err := h.VerifyPayload(makeID(1)); !errors.Is(err, ErrCorrupt) || h.HasPayload(makeID(1)) {
			t.Fatalf("VerifyPayload returned %v, expected ErrCorrupt and a release", err)
		}
		if _, err := h.ReadPayload(makeID(1), 0, -1, device.CauseRead); !errors.Is(err, ErrPayloadMissing) {
			t.Fatalf("ReadPayload returned %v, expected ErrPayloadMissing", err)
		}
	})
}

func TestDiskUseFollowsLiveData(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 64, 6000)
		h.ReleaseLog(65)
		for index := range uint64(64) {
			h.ReleasePayload(makeID(index + 1))
		}
		h.sleep(2 * maxFreeTime)
		if size := h.disk.GetAllocatedSize(); size > 4*testExtentSize {
			t.Fatalf("allocated size is %d, expected at most 4 extents", size)
		}
		h.disk.InjectError(device.OperationCreate, errors.New("extents must be recycled"))
		for index := uint64(65); index < 500; index++ {
			h.commitRecords(index, index, 6000)
			h.ReleasePayload(makeID(index))
			h.ReleaseLog(Sequence(index))
		}
		if moved := h.disk.GetCounters().Written[device.CauseJournalMove]; moved != 0 {
			t.Fatalf("%d bytes were moved without pressure", moved)
		}
	})
}

func TestScatteredPayloadsAreMoved(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		for index := uint64(1); index <= 560; index++ {
			h.commitRecords(index, index, 6000)
			h.ReleaseLog(Sequence(index))
			if index%8 != 0 {
				h.ReleasePayload(makeID(index))
			}
		}
		if moved := h.disk.GetCounters().Written[device.CauseJournalMove]; moved == 0 || moved > 70*8192 {
			t.Fatalf("%d bytes were moved, expected each payload at most once", moved)
		}
		h.requireNoError(h.restartJournal())
		for index := uint64(8); index <= 560; index += 8 {
			h.requirePayload(index, 6000)
		}
	})
}

func TestAppendWaitsForExtent(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		for index := range uint64(200) {
			h.Append(makeRecord(index, 7000))
		}
		h.sleep(time.Second)
		if usage := h.GetUsage(); usage.Queued == 0 || usage.SinceLogRelease != h.capacity {
			t.Fatalf("usage is %+v, expected a full journal", usage)
		}
		h.requirePayload(199, 7000)
		h.ReleaseLog(100)
		for index := range uint64(100) {
			h.ReleasePayload(makeID(index))
		}
		h.sleep(time.Second)
		if sequence := h.GetDurableSequence(); sequence != 200 {
			t.Fatalf("durable sequence is %d, expected 200", sequence)
		}
	})
}

func TestCommitCreatesNoExtent(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 1, 100)
		h.sleep(time.Second)
		// The record does not fit the open extent, and the cleaner's next creation waits for space.
		h.disk.InjectError(device.OperationCreate, device.ErrNoSpace)
		size := testExtentSize - device.BlockSize
		h.commitRecords(2, 2, size)
		h.disk.ClearFaults()
		h.requireNoError(h.restartJournal())
		h.requirePayload(2, size)
	})
}

func TestFullFileSystemLowersCapacity(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.disk.SetCapacity(8 * testExtentSize)
		h.commitRecords(1, 16, 6000)
		if usage := h.GetUsage(); usage.Capacity > 6*testExtentSize {
			t.Fatalf("usage is %+v, expected space to be left for the index", usage)
		}
		h.disk.SetCapacity(h.disk.GetAllocatedSize())
		h.requireNoError(h.restartJournal())
		h.Append(makeRecord(17, 6000))
		h.sleep(time.Second)
		if usage := h.GetUsage(); usage.Capacity > usage.Used || usage.Queued == 0 {
			t.Fatalf("usage is %+v, expected a waiting record and no space", usage)
		}
		h.ReleaseLog(9)
		for index := range uint64(9) {
			h.ReleasePayload(makeID(index))
		}
		h.commitRecords(18, 18, 6000)
		h.disk.SetCapacity(0)
		h.sleep(2 * spaceCheckInterval)
		if usage := h.GetUsage(); usage.Capacity != h.capacity || len(h.failures) > 0 {
			t.Fatalf("usage is %+v and failures are %v, expected full recovery", usage, h.failures)
		}
	})
}

func TestDeviceErrorIsReportedOnce(t *testing.T) {
	for _, operation := range []device.Operation{device.OperationWrite, device.OperationSync, device.OperationCreate} {
		runSimulation(t, 1, func(h *harness) {
			injected := errors.New("injected error")
			h.disk.InjectError(operation, injected)
			for range 2 {
				h.Append(Record{OnDurable: func() { t.Error("OnDurable was called after a failure") }})
				h.sleep(time.Second)
				h.disk.ClearFaults()
			}
			if len(h.failures) != 1 || !errors.Is(h.failures[0], injected) || !errors.Is(h.Erase(), injected) {
				t.Fatalf("failures are %v, expected the injected error once", h.failures)
			}
		})
	}
}

func TestCommitWindowAdaptsToWriters(t *testing.T) {
	for _, writerCount := range []int{1, 4} {
		runSimulation(t, 1, func(h *harness) {
			start := h.main.Now()
			sched.RunParallel(h.main, writerCount, func(writer int) {
				for step := range 100 {
					commitRecord(h.main, h.Journal, makeShardRecord(step*writerCount+writer, writerCount))
				}
			})
			if mean := (h.main.Now() - start) / 100; mean > 600*time.Microsecond {
				t.Fatalf("mean latency of %d closed-loop writers is %v, expected no window", writerCount, mean)
			}
		})
	}
	for _, test := range []struct{ shardCount, minFrameCount, maxFrameCount int }{{24, 0, 450}, {1, 0, 450}} {
		runSimulation(t, 1, func(h *harness) {
			h.capacity = 1024 * testExtentSize
			h.requireNoError(h.restartJournal())
			for index := range 1000 {
				h.Append(makeShardRecord(index, test.shardCount))
				h.sleep(time.Duration(h.world.Rand.ExpFloat64() * float64(time.Second) / 900))
			}
			frameCount := int(h.disk.GetCounters().Written[device.CauseJournal] / device.BlockSize)
			if frameCount < test.minFrameCount || frameCount > test.maxFrameCount {
				t.Fatalf("1000 open-loop records took %d frames, expected %+v", frameCount, test)
			}
		})
	}
}

func TestCommitWindowStaysClosedForTheUploaderOfOneSlide(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.capacity = 1024 * testExtentSize
		h.requireNoError(h.restartJournal())
		const writerCount, stepCount = 8, 600
		start, index := h.main.Now(), 0
		sched.RunParallel(h.main, writerCount, func(int) {
			for range stepCount {
				sched.Sleep(h.main, time.Duration(h.world.Rand.ExpFloat64()*float64(time.Millisecond)))
				index++
				commitRecord(h.main, h.Journal, makeShardRecord(index, 1))
			}
		})
		if mean := (h.main.Now() - start) / stepCount; mean > 1700*time.Microsecond {
			t.Fatalf("a step takes %v, expected 1 ms between puts and no window", mean)
		}
	})
}

// Writers of different slides spend a varying time on other nodes, so they arrive out of step.
func TestCommitWindowStaysClosedForFewWritersOutOfStep(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.capacity = 1024 * testExtentSize
		h.requireNoError(h.restartJournal())
		const writerCount, stepCount = 4, 500
		var totalLatency time.Duration
		sched.RunParallel(h.main, writerCount, func(writer int) {
			for step := range stepCount {
				sched.Sleep(h.main, time.Duration(h.world.Rand.ExpFloat64()*float64(2*time.Millisecond)))
				start := h.main.Now()
				commitRecord(h.main, h.Journal, makeShardRecord(step*writerCount+writer, writerCount))
				totalLatency += h.main.Now() - start
			}
		})
		if mean := totalLatency / (writerCount * stepCount); mean > 600*time.Microsecond {
			t.Fatalf("mean latency is %v, expected no window", mean)
		}
	})
}

func makeShardRecord(index, shardCount int) Record {
	record := makeRecord(uint64(index), 1)
	record.Payloads[0].ID.Shard = clustermap.ShardID(1 + index%shardCount)
	return record
}

func TestConcurrentUseOnDirectory(t *testing.T) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{IsVolatile: true})
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Scheduler: sched.Real{}, Disk: directory, Capacity: 32 * testExtentSize, ExtentSize: testExtentSize}
	journal, err := Open(config, nil)
	if err != nil {
		t.Fatal(err)
	}
	sched.RunParallel(sched.Real{}, 8, func(worker int) {
		for step := range 80 {
			index := uint64(worker*1000 + step)
			journal.ReleaseLog(commitRecord(sched.Real{}, journal, makeRecord(index, 5000)))
			kept := index / 8 * 8
			if content, err := journal.ReadPayload(makeID(kept), 0, -1, device.CauseRead); !bytes.Equal(content, makeContent(kept, 5000)) {
				t.Errorf("payload %d has wrong content or error %v", kept, err)
			}
			if index != kept {
				journal.ReleasePayload(makeID(index))
			}
			if worker == 0 && step%20 == 19 {
				if err := journal.Erase(); err != nil {
					t.Error(err)
				}
			}
		}
	})
	if err := journal.Erase(); err != nil {
		t.Fatal(err)
	}
	frames, err := ListFrames(sched.Real{}, directory)
	payloadCount := 0
	for _, frame := range frames {
		payloadCount += len(frame.Payloads)
	}
	if err != nil || payloadCount != 80 {
		t.Fatalf("frames hold %d payloads with error %v, expected 80", payloadCount, err)
	}
}

// FuzzReplay overwrites part of an extent. Open must fail with ErrCorrupt or return true data.
func FuzzReplay(f *testing.F) {
	for _, offset := range []uint32{0, 20, 3050, 4096, 36870, 70000} {
		f.Add(offset, []byte("damage"))
	}
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte) {
		runSimulation(t, 1, func(h *harness) {
			h.commitRecords(1, 24, 3000)
			h.process.Kill()
			file, err := h.disk.Attach(h.main).Open(fmt.Sprintf("journal-%08d", 1+offset/testExtentSize%2))
			h.requireNoError(err)
			content := device.AllocateBuffer(testExtentSize)
			h.requireNoError(file.ReadAt(content, 0, device.CauseRead))
			copy(content[offset%testExtentSize:], damage)
			h.requireNoError(file.WriteAt(content, 0, device.CauseJournal))
			if err := h.openJournal(); errors.Is(err, ErrCorrupt) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			for sequence := Sequence(1); sequence <= h.GetDurableSequence(); sequence++ {
				if !bytes.Equal(h.replayed[sequence], makeLog(uint64(sequence))) {
					t.Fatalf("record %d is missing or wrong", sequence)
				}
			}
			for _, id := range h.ListPayloads() {
				h.requirePayload(id.Index, 3000)
			}
		})
	})
}

// FuzzFrameBody gives arbitrary metadata valid checksums.
func FuzzFrameBody(f *testing.F) {
	f.Add(uint8(1), uint8(9), []byte{1, 7, 3, 2, 1, 1, 9, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, recordCount, payloadsSize uint8, metadata []byte) {
		header := frameHeader{recordCount: int(recordCount), payloadsSize: int(payloadsSize), metadataSize: len(metadata), metadataChecksum: wire.Checksum(metadata)}
		content := make([]byte, header.getSize())
		header.encode(content)
		copy(content[frameHeaderSize+header.payloadsSize:], metadata)
		for _, frame := range (layout{}).scanFrames(content, 0) {
			for _, payload := range frame.payloads {
				if payload.offset+int64(payload.size) > int64(len(content)) {
					t.Fatalf("payload %+v is outside the frame", payload)
				}
			}
		}
	})
}
