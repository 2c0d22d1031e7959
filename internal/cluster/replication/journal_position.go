package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	bootFileName = "replication-boots"
	maxBootCount = 1024
	// maxJournaledBootCount is the number of boots that the journal has too.
	maxJournaledBootCount = 16
	// lostBootsEpoch is the epoch of a first journal position without a bootID, which stands for all boots of a
	// history that was lost.
	lostBootsEpoch = 1 << 32
)

// journalPosition is a point in the history of a node's SSD. The zero journal position precedes all others.
type journalPosition struct {
	incarnation uint64
	// epoch counts the boots from 1. bootID is random, and tells apart the boots of a restored copy.
	epoch, bootID uint64
	sequence      uint64
}

func (m journalPosition) appendTo(buffer []byte) []byte {
	return appendUvarints(wire.AppendUint64(wire.AppendUint64(buffer, m.incarnation), m.bootID), m.epoch, m.sequence)
}

func readPosition(reader *wire.Reader) journalPosition {
	return journalPosition{incarnation: reader.Uint64(), bootID: reader.Uint64(), epoch: reader.Uvarint(), sequence: reader.Uvarint()}
}

// bootHistory has one journal position for each recent boot, with the last journal sequence that the boot
// recovered. Its file has the version, a count and the journal positions.
type bootHistory []journalPosition

// recordBoot durably adds this boot to the history.
func recordBoot(config *Config, recoveredSequence uint64) (bootHistory, error) {
	history, err := loadBootHistory(config, recoveredSequence)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", bootFileName, err)
	}
	boot := journalPosition{incarnation: config.Incarnation, epoch: 1, bootID: config.Scheduler.Random(), sequence: recoveredSequence}
	if len(history) > 0 {
		boot.epoch = history.getCurrent().epoch + 1
	}
	history = append(history[max(0, len(history)+1-maxBootCount):], boot)
	content := wire.AppendUvarint([]byte{formatVersion}, len(history))
	for _, recorded := range history {
		content = recorded.appendTo(content)
	}
	return history, config.Disk.WriteFile(bootFileName, content)
}

func loadBootHistory(config *Config, recoveredSequence uint64) (history bootHistory, err error) {
	content, err := config.Disk.ReadFile(bootFileName)
	isMissing := errors.Is(err, fs.ErrNotExist)
	switch {
	case isMissing && recoveredSequence == 0:
		return nil, nil
	case isMissing || device.IsFileDamaged(err):
		config.Logger.Warn("replacing a damaged file", "file", bootFileName, "error", err)
		return bootHistory{{incarnation: config.Incarnation, epoch: lostBootsEpoch, sequence: recoveredSequence}}, nil
	case err != nil:
		return nil, err
	}
	reader, err := newVersionedReader(content)
	if err != nil {
		return nil, err
	}
	for range reader.Int(maxBootCount) {
		history = append(history, readPosition(reader))
	}
	return history, reader.Err()
}

func (h bootHistory) getCurrent() journalPosition { return h[len(h)-1] }

// contains reports whether the SSD has everything that it had at the recorded journal position.
// currentSequence is the sequence that the current boot has reached.
func (h bootHistory) contains(recorded journalPosition, currentSequence uint64) bool {
	if h.mayHaveLost(recorded) {
		return recorded.sequence <= h[0].sequence
	}
	if recorded.epoch < h[0].epoch {
		return true
	}
	if recorded.epoch > h.getCurrent().epoch {
		return false
	}
	index := int(recorded.epoch - h[0].epoch)
	endSequence := currentSequence
	if index+1 < len(h) {
		endSequence = h[index+1].sequence
	}
	return recorded.bootID == h[index].bootID && recorded.sequence <= endSequence
}

func (h bootHistory) findBoot(recorded journalPosition) int {
	return slices.IndexFunc(h, func(boot journalPosition) bool { return boot.bootID == recorded.bootID })
}

// mayHaveLost reports whether the history has replaced a damaged one, and lacks the boot of recorded.
func (h bootHistory) mayHaveLost(recorded journalPosition) bool {
	return h[0].bootID == 0 && h.findBoot(recorded) < 0
}

// journalBoot adds this boot to the node's own journal positions, which outlast damage to the file. It appends
// the first record of the boot, so a boot that the journal lacks has made no record durable.
func (h *Host) journalBoot() {
	first := max(0, len(h.self.positions)+1-maxJournaledBootCount)
	h.self.positions = append(h.self.positions[first:], h.boots.getCurrent())
	h.savePositions(positionSaveDelay)
}

// hasPosition reports whether the SSD has everything that it had at the recorded journal position.
func (h *Host) hasPosition(recorded journalPosition) bool {
	isContained := h.boots.contains(recorded, h.positionSequence.Load())
	if !isContained || !h.boots.mayHaveLost(recorded) {
		return isContained
	}
	// These positions do not change after Open. The last is the current boot, which is not that of recorded.
	journaled := bootHistory(h.self.positions)
	if index := journaled.findBoot(recorded); index >= 0 {
		return recorded.sequence <= journaled[index+1].sequence
	}
	return recorded.sequence <= journaled[0].sequence || slices.ContainsFunc(journaled, func(boot journalPosition) bool { return boot.sequence == recorded.sequence })
}
