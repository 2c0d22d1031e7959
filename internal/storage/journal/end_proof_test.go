package journal

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

// commitStampedRecords commits count frames, and releases all but the last keptCount, so that extents are recycled.
func (h *harness) commitStampedRecords(count, keptCount uint64) {
	h.hasLevel3 = true
	first := uint64(h.GetDurableSequence()) + 1
	for index := first; index < first+count; index++ {
		if index >= first+keptCount {
			h.ReleasePayload(makeID(index - keptCount))
			h.ReleaseLog(Sequence(index - keptCount + 1))
		}
		record := makeRecord(index, h.world.Rand.IntN(10000))
		record.NeedsConfirmation = true
		commitRecord(h.main, h.Journal, record)
	}
}

func (h *harness) findFrame(sequence Sequence) FrameInfo {
	frames, err := ListFrames(h.main, h.disk.Attach(h.main))
	h.requireNoError(err)
	for _, frame := range frames {
		if frame.FirstSequence == sequence {
			return frame
		}
	}
	h.t.Fatalf("no frame starts with record %d", sequence)
	return FrameInfo{}
}

func (h *harness) writeZeros(name string, offset, size int64) {
	file, err := h.disk.Attach(h.main).Open(name)
	h.requireNoError(err)
	h.requireNoError(errors.Join(file.WriteAt(device.AllocateBuffer(int(size)), offset, device.CauseJournal), file.Sync()))
}

func TestDamageToTheLastStampedFrameNeverLosesItSilently(t *testing.T) {
	for name, damage := range map[string]func(*harness, FrameInfo){
		"one byte": func(h *harness, last FrameInfo) {
			h.disk.CorruptBytes(last.Extent, last.Offset+h.world.Rand.Int64N(last.Size), 1)
		},
		"one sector":     func(h *harness, _ FrameInfo) { h.disk.DamageLastWrite(h.world.Rand) },
		"inverted frame": func(h *harness, last FrameInfo) { h.disk.CorruptBytes(last.Extent, last.Offset, last.Size) },
		"zeroed frame":   func(h *harness, last FrameInfo) { h.writeZeros(last.Extent, last.Offset, last.Size) },
		"zeroed end":     func(h *harness, last FrameInfo) { h.writeZeros(last.Extent, last.Offset, testExtentSize-last.Offset) },
		"zeroed file":    func(h *harness, last FrameInfo) { h.writeZeros(last.Extent, 0, testExtentSize) },
		"inverted frame in a copy": func(h *harness, last FrameInfo) {
			h.disk.CorruptBytes(last.Extent, last.Offset, last.Size)
			h.disk = h.disk.CopyFiles()
		},
		"hole for the frame": func(h *harness, last FrameInfo) { h.punchHole(last.Extent, last.Offset, last.Size) },
		"hole for the end":   func(h *harness, last FrameInfo) { h.punchHole(last.Extent, last.Offset, testExtentSize-last.Offset) },
		"zeroed frame in a copy": func(h *harness, last FrameInfo) {
			h.writeZeros(last.Extent, last.Offset, last.Size)
			h.disk = h.disk.CopyFiles()
		},
		"removed file": func(h *harness, last FrameInfo) { h.requireNoError(h.disk.Attach(h.main).Remove(last.Extent)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for count := uint64(1); count <= 80; count++ {
				runSimulation(t, count, func(h *harness) {
					h.commitStampedRecords(count, 1+count%3)
					h.process.Kill()
					h.disk.Crash(h.world.Rand)
					damage(h, h.findFrame(Sequence(count)))
					if err := h.openJournal(); !errors.Is(err, ErrCorrupt) && h.replayed[Sequence(count)] == nil {
						t.Fatalf("Open returned %v without record %d, expected ErrCorrupt", err, count)
					}
				})
			}
		})
	}
}

func (h *harness) punchHole(name string, offset, size int64) {
	file, err := h.disk.Attach(h.main).Open(name)
	h.requireNoError(err)
	h.requireNoError(errors.Join(file.Discard(offset, size), file.Sync()))
}

func TestHoleOrZerosInARecycledExtentNeverLoseAFrameSilently(t *testing.T) {
	for name, damage := range map[string]func(*harness, FrameInfo){
		"hole for the frame": func(h *harness, last FrameInfo) { h.punchHole(last.Extent, last.Offset, last.Size) },
		"hole for its last block": func(h *harness, last FrameInfo) {
			h.punchHole(last.Extent, last.Offset+last.Size-device.BlockSize, device.BlockSize)
		},
		"hole for the end": func(h *harness, last FrameInfo) { h.punchHole(last.Extent, last.Offset, testExtentSize-last.Offset) },
		"zeroed frame in a copy": func(h *harness, last FrameInfo) {
			h.writeZeros(last.Extent, last.Offset, last.Size)
			h.disk = h.disk.CopyFiles()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recycledCount := 0
			for count := uint64(20); count <= 60; count++ {
				runSimulation(t, count, func(h *harness) {
					firstGenerations := map[string]uint32{}
					var last FrameInfo
					for index := range count {
						if index == count-3 && count%2 == 0 {
							h.requireNoError(h.restartJournal())
						}
						h.ReleasePayload(makeID(index))
						h.ReleaseLog(Sequence(index))
						h.commitStampedRecords(1, 1)
						last = h.findFrame(Sequence(index + 1))
						firstGenerations[last.Extent] = cmp.Or(firstGenerations[last.Extent], last.Generation)
					}
					if last.Generation == firstGenerations[last.Extent] {
						return
					}
					h.process.Kill()
					h.disk.Crash(h.world.Rand)
					recycledCount++
					damage(h, last)
					if err := h.openJournal(); !errors.Is(err, ErrCorrupt) && h.replayed[last.FirstSequence] == nil {
						t.Fatalf("Open returned %v without record %d, expected ErrCorrupt", err, last.FirstSequence)
					}
				})
			}
			if recycledCount < 25 {
				t.Fatalf("%d last frames were in a recycled extent, expected at least 25", recycledCount)
			}
		})
	}
}

func TestZeroedLastFrameOfARealFileIsCorruption(t *testing.T) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	runSimulation(t, 1, func(h *harness) {
		config := Config{Disk: directory, Capacity: h.capacity, ExtentSize: testExtentSize, HasLevel3: func() bool { return true }}
		reopen := func() (err error) {
			h.process.Kill()
			h.process = h.world.NewProcess()
			config.Scheduler = h.process
			h.Journal, err = Open(config, func(Sequence, []byte) error { return nil })
			return err
		}
		for index := range uint64(3) {
			h.requireNoError(reopen())
			commitRecord(h.main, h.Journal, Record{Log: makeLog(index), NeedsConfirmation: true})
			commitRecord(h.main, h.Journal, Record{Log: makeLog(index), NeedsConfirmation: true})
		}
		frames, err := ListFrames(h.main, directory)
		h.requireNoError(err)
		last := frames[len(frames)-1]
		file, err := directory.Open(last.Extent)
		h.requireNoError(err)
		h.requireNoError(errors.Join(file.WriteAt(device.AllocateBuffer(int(last.Size)), last.Offset, device.CauseJournal), file.Sync()))
		if err := reopen(); len(frames) != 6 || !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Open returned %v after %d frames, expected ErrCorrupt after 6", err, len(frames))
		}
	})
}

func TestRepeatedlyTornStampedFrameIsNoCorruption(t *testing.T) {
	for seed := range uint64(40) {
		runSimulation(t, seed, func(h *harness) {
			h.disk.EnableTornBlocks()
			h.commitStampedRecords(1+seed, 2)
			for attempt := range uint64(12) {
				h.Append(Record{Log: makeContent(attempt, 6000), NeedsConfirmation: true})
				h.sleep(90 * time.Microsecond)
				h.requireNoError(h.restartJournal())
			}
		})
	}
}

func TestStampedFrameInARecycledExtentNeedsOneWrite(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitStampedRecords(60, 1)
		h.sleep(idleTime / 10)
		before := h.disk.GetCounters().Written[device.CauseJournal]
		commitRecord(h.main, h.Journal, Record{Log: makeLog(2), NeedsConfirmation: true})
		if size := h.disk.GetCounters().Written[device.CauseJournal] - before; size != device.BlockSize {
			t.Fatalf("the commit wrote %d bytes, expected %d", size, device.BlockSize)
		}
	})
}

func TestFilledHolesAreNoCorruptionInACopyOrAfterACleanStop(t *testing.T) {
	for seed := range uint64(100) {
		isCopied := seed%2 == 0
		runSimulation(t, seed, func(h *harness) {
			h.commitStampedRecords(2, 2)
			commitRecord(h.main, h.Journal, Record{Log: makeLog(3), IsFinal: !isCopied})
			h.process.Kill()
			if isCopied {
				h.disk = h.disk.CopyFiles()
			}
			last := h.findFrame(3)
			h.writeZeros(last.Extent, last.Offset+last.Size, testExtentSize-last.Offset-last.Size)
			h.requireNoError(h.openJournal())
			h.disk.EnableTornBlocks()
			h.Append(Record{Log: makeLog(4)})
			h.sleep(90 * time.Microsecond)
			h.requireNoError(h.restartJournal())
			h.commitStampedRecords(2, 2)
			h.requireNoError(h.restartJournal())
			if len(h.replayed) < 5 {
				t.Fatalf("replayed %d records, expected 5 or 6", len(h.replayed))
			}
		})
	}
}

// A power failure during a move leaves a frame whose header is written, and whose other blocks may be holes.
func TestRecycledExtentWithATornMoveIsNoCorruption(t *testing.T) {
	tornCount := 0
	for seed := range uint64(200) {
		runSimulation(t, seed, func(h *harness) {
			h.hasLevel3 = true
			h.commitRecords(1, 4, 7000)
			h.ReleasePayload(makeID(1))
			erased := h.Journal
			h.process.Go(func() { _ = erased.Erase() })
			for h.disk.GetCounters().Written[device.CauseJournalMove] < 4*device.BlockSize {
				h.sleep(10 * time.Microsecond)
			}
			h.requireNoError(h.restartJournal())
			frames, err := ListFrames(h.main, h.disk.Attach(h.main))
			h.requireNoError(err)
			if !slices.ContainsFunc(frames, func(frame FrameInfo) bool { return frame.IsMove && !frame.HasValidMetadata }) {
				return
			}
			tornCount++
			for index := uint64(5); index < 60; index++ {
				for released := range index {
					h.ReleasePayload(makeID(released))
				}
				h.ReleaseLog(Sequence(index - 1))
				commitRecord(h.main, h.Journal, Record{Log: makeLog(index), NeedsConfirmation: true})
				if last := h.findFrame(Sequence(index)); last.Offset == device.BlockSize {
					h.requireNoError(h.restartJournal())
				}
			}
		})
	}
	if tornCount < 5 {
		t.Fatalf("%d moves were torn, expected at least 5", tornCount)
	}
}
