package chunkstore

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	rollbackMarkerRetryDelay = 10 * time.Second

	trailerSize   = 64
	trailerOffset = labelSize - checksumSize - trailerSize
)

// labelTrailer is the part of the label's block that changes. Its own checksum makes it a multiple of the CRC's
// polynomial, so the label has the same checksum as with zeros. It is within one sector, so a torn write leaves a valid label.
type labelTrailer struct {
	// eraseNumber counts the erases of a block device.
	eraseNumber uint64
	// rollbackMarker is the argument of SaveRollbackMarker, or empty.
	rollbackMarker []byte
}

func (t labelTrailer) encode(block []byte) {
	fields := block[trailerOffset:][:trailerSize-checksumSize]
	wire.AppendBytes(wire.AppendUint64(fields[:0], t.eraseNumber), t.rollbackMarker)
	appendNeutralChecksum(fields)
}

// appendNeutralChecksum writes after fields, within its block, a checksum with which the block has the same CRC as with zeros for both.
func appendNeutralChecksum(fields []byte) {
	wire.AppendUint32(fields, wire.Checksum(fields)^wire.Checksum(make([]byte, len(fields))))
}

// decodeTrailer takes a valid label.
func decodeTrailer(block []byte) labelTrailer {
	reader := wire.NewReader(block[trailerOffset:])
	return labelTrailer{eraseNumber: reader.Uint64(), rollbackMarker: reader.Bytes()}
}

// storedLabel is the content of the label's block of a disk in service.
type storedLabel struct {
	// lock guards the other fields and the block.
	lock       *sched.Semaphore
	trailer    labelTrailer
	isUpgraded bool
	// hasFinalRecord keeps a delayed SaveRollbackMarker from replacing the record of SaveFinalRollbackMarker.
	hasFinalRecord bool
}

// updateLabel durably writes the label after change. An error does not fail the disk.
func (d *capacityDisk) updateLabel(change func(*storedLabel)) error {
	stored := &d.storedLabel
	stored.lock.Acquire(context.Background(), 1, sched.Forever)
	defer stored.lock.Release(1)
	change(stored)
	label := d.label
	if stored.isUpgraded {
		label.Version = blockVersion
	}
	block := encodeLabel(label)
	stored.trailer.encode(block)
	return d.useFiles(func() error {
		return d.writeDurably(func() error { return d.file.WriteAt(block, 0, device.CauseMetadata) })
	})
}

// SaveRollbackMarker implements replication.RollbackMarkerStore. It uses the first disk in service that has finished its previous record.
func (s *Store) SaveRollbackMarker(record []byte) {
	for _, disk := range s.getDisks() {
		if disk.getStatus().State == DiskOK && disk.isSavingRollbackMarker.CompareAndSwap(false, true) {
			s.config.Scheduler.Go(func() {
				defer disk.isSavingRollbackMarker.Store(false)
				// The disk stays in service, because two nodes are down and its chunks may be readable. Another disk takes over.
				if disk.updateLabel(func(stored *storedLabel) { stored.setRollbackMarker(record) }) != nil {
					sched.Sleep(s.config.Scheduler, rollbackMarkerRetryDelay)
				}
			})
			return
		}
	}
}

// SaveFinalRollbackMarker implements replication.RollbackMarkerStore. It uses every disk in service, since any may be offline at the next start.
func (s *Store) SaveFinalRollbackMarker(record []byte) error {
	disks := s.getDisks()
	errs := make([]error, len(disks))
	sched.RunParallel(s.config.Scheduler, len(disks), func(index int) {
		if disks[index].getStatus().State == DiskOK {
			errs[index] = disks[index].updateLabel(func(stored *storedLabel) { stored.trailer.rollbackMarker, stored.hasFinalRecord = record, true })
		}
	})
	return errors.Join(errs...)
}

func (s *storedLabel) setRollbackMarker(record []byte) {
	if !s.hasFinalRecord {
		s.trailer.rollbackMarker = record
	}
}

// ListRollbackMarkers implements replication.RollbackMarkerStore.
func (s *Store) ListRollbackMarkers() (records [][]byte) {
	for _, disk := range s.getDisks() {
		if record := disk.initialTrailer.rollbackMarker; len(record) > 0 {
			records = append(records, record)
		}
	}
	return records
}
