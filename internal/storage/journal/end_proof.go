package journal

import (
	"fmt"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// Open must not take damage to the last frames for a write whose sync never returned. The proof of such a write is a
// sector that still has the stamp of another generation. Where that proof may be unavailable, as in the first use of a
// file, the manifest confirms the frame instead. Version 3 did not confirm frames there: they have the ID of their file, and
// a hole is their proof. See journal/decisions/sector-stamps.md.

// These values of frameHeader.fileID identify no file.
const (
	// noFileID marks a frame after which Open requires no proof.
	noFileID = 0
	// overwriteFileID marks a frame whose blocks, and the block after them, had stamps before its write.
	overwriteFileID = 1
)

// chooseFileID returns the frameHeader.fileID of the next frame of e, which has frameSize bytes of content.
func (e *extent) chooseFileID(frameSize int64) uint32 {
	if e.isStamped && e.getMinFileSize(e.writeOffset+frameSize) <= e.stampedSize {
		return overwriteFileID
	}
	return noFileID
}

// getFileID identifies the file itself, because a copy need not have the same holes.
func getFileID(file device.File) (uint32, error) {
	identity, err := device.GetFileIdentity(file)
	return max(wire.Checksum([]byte(identity)), overwriteFileID+1), err
}

// blockState describes one block of a stamped file.
type blockState struct {
	// The generations are those of the validCount sectors with a valid stamp.
	minGeneration, maxGeneration uint32
	validCount                   uint8
	isHole, isZero               bool
}

// hasOtherGeneration proves that no write of the block in generation has completed.
func (s blockState) hasOtherGeneration(generation uint32) bool {
	return s.validCount > 0 && (s.minGeneration != generation || s.maxGeneration != generation)
}

func (s blockState) isDamaged() bool { return !s.isHole && s.validCount < sectorsPerBlock }

// scanBlocks takes the bytes of a stamped file.
func scanBlocks(file device.File, stored []byte, journalID uint64) (states []blockState, err error) {
	states = make([]blockState, len(stored)/device.BlockSize)
	dataOffset := int64(-1)
	for index := range states {
		state, start := &states[index], int64(index)*device.BlockSize
		state.minGeneration = ^uint32(0)
		for offset := start; offset < start+device.BlockSize; offset += device.SectorSize {
			if generation, isValid := readStamp(stored[offset:], journalID, offset); isValid {
				state.minGeneration, state.maxGeneration = min(state.minGeneration, generation), max(state.maxGeneration, generation)
				state.validCount++
			}
		}
		if state.validCount == 0 && dataOffset < start {
			if dataOffset, err = device.FindWrittenData(file, start); err != nil {
				return nil, err
			}
		}
		state.isHole = state.validCount == 0 && dataOffset >= start+device.BlockSize
		state.isZero = state.validCount == 0 && [device.BlockSize]byte(stored[start:]) == [device.BlockSize]byte{}
	}
	return states, nil
}

// getStampedSize returns the size of the leading blocks that have only valid stamps.
func getStampedSize(states []blockState) (size int64) {
	for _, state := range states {
		if state.validCount < sectorsPerBlock {
			break
		}
		size += device.BlockSize
	}
	return size
}

// hasUnwrittenBlock takes content offsets of the last frame, or of the block after it. In a copy of the file, any block
// of zeros may have been a hole.
func (e *scannedExtent) hasUnwrittenBlock(start, end int64) bool {
	blockSize := int64(e.getBlockSize())
	states := e.blocks[start/blockSize : min(end/blockSize, int64(len(e.blocks)))]
	fileID := e.frames[len(e.frames)-1].fileID
	return slices.ContainsFunc(states, func(state blockState) bool {
		mayBeHole := state.isHole || fileID != e.actualFileID && state.isZero
		return state.hasOtherGeneration(e.generation) || mayBeHole && fileID != overwriteFileID
	})
}

// checkEnd reports whether the last frame of e, which is the writer's last, is torn. It returns ErrCorrupt if a synced
// frame may follow it.
func (e *scannedExtent) checkEnd(syncedSequence Sequence) (isTorn bool, err error) {
	last := e.frames[len(e.frames)-1]
	mayBeTorn := !last.isIntact() && last.firstSequence > syncedSequence
	switch {
	case last.fileID == noFileID || last.getEndSequence() <= syncedSequence:
		return mayBeTorn, nil
	case mayBeTorn && e.hasUnwrittenBlock(last.offset, e.writeOffset):
		return true, nil
	case e.hasUnwrittenBlock(e.writeOffset, e.writeOffset+int64(e.getBlockSize())):
		return false, nil
	}
	return false, fmt.Errorf("%w: %s is damaged after record %d, where a synced record may have been", ErrCorrupt, e.name, last.getEndSequence()-1)
}

// eraseTornFrame overwrites the header of a torn frame. In a stamped extent it overwrites all sectors of that write,
// which would pass for those of the next frame.
func (e *scannedExtent) eraseTornFrame(journalID uint64, hasHeader bool) (err error) {
	if !e.isStamped && hasHeader {
		err = e.file.WriteAt(device.AllocateBuffer(device.BlockSize), e.writeOffset, device.CauseJournal)
	}
	firstIndex := int(e.writeOffset) / e.getBlockSize()
	for index := firstIndex; index < len(e.blocks) && err == nil; index++ {
		// A torn write over a filled hole would leave no older stamp.
		if state := e.blocks[index]; state.maxGeneration >= e.generation || index == firstIndex && (hasHeader || state.isDamaged()) {
			err = writeBlankBlock(e.file, journalID, int64(index)*device.BlockSize)
		}
	}
	if err != nil {
		return err
	}
	return e.file.Sync()
}
