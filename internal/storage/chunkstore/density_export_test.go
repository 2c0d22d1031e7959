package chunkstore

import (
	"errors"
	"math/rand/v2"
	"time"

	"stripeseal/internal/storage/device"
)

// GenerateSlots adds largest chunks to the stored table of a closed disk, at random positions. They have no
// data, and only those that the spot check reads have a header. Without ids, it only adds such headers.
func GenerateSlots(ssd device.Disk, file device.File, ids []ChunkID) error {
	label, err := ReadLabel(file)
	if err != nil {
		return err
	}
	log, generated := newTableLog(ssd, &label), newTable(&label, blockVersion, defaultMaxChunkSize)
	defer log.closeFile()
	_, batches, err := log.load()
	if err := errors.Join(err, generated.replay(batches)); err != nil {
		return err
	}
	slotBlockCount := generated.allocator.fullBlockCount
	space, isFound := generated.allocator.findFit((len(ids) + len(ids)/10) * slotBlockCount)
	if !isFound {
		return ErrFull
	}
	positions := rand.Perm(space.count / slotBlockCount)
	for _, id := range ids {
		entry := newSlot(id, space.first+positions[0]*slotBlockCount, defaultMaxChunkSize-HeaderSize, slotStored)
		entry.sequence, positions = generated.lastSequence+1, positions[1:]
		generated.insert(entry, nil)
	}
	// The load resolves the interrupted writes, which can shift its samples by a few slots.
	const maxShift = 64
	stride, ordinal := generated.index.count/sampleCheckCount+1, 0
	newest := generated.listNewestSlots()
	for entry := range generated.index.iterate(slotStored) {
		if ordinal++; (ordinal+maxShift)%stride < 2*maxShift || entry.sequence+maxShift > newest[len(newest)-1].sequence {
			err = errors.Join(err, writeGeneratedHeader(file, &label, entry))
		}
	}
	if len(ids) == 0 {
		return err
	}
	generated.scrub = scrubPosition{startedAt: time.Now().Unix(), block: label.getBlockCount()}
	// The next start replaces the copy of the table.
	log.marker.needsSave, generated.copyNonce = true, 0
	return errors.Join(err, log.writeTableSnapshot(new(generated.takeSnapshot()), 1))
}

func writeGeneratedHeader(file device.File, label *Label, entry *slot) error {
	if _, isValid, err := readHeader(file, label, entry.block); isValid || err != nil {
		return err
	}
	block := device.AllocateBuffer(device.BlockSize)
	label.encodeHeader(block, blockVersion, slotPart{block: entry.block, length: int(entry.length)}, Header{ID: entry.getID()})
	return file.WriteAt(block, getBlockOffset(entry.block), device.CauseMetadata)
}
