package journal

import (
	"fmt"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// SetAsidePrefix starts the name of a file with the bytes of a corrupt payload, most of whose tiles
// are usually intact. The owner of the journal removes it once the payload has been restored.
const SetAsidePrefix = "set-aside-payload-"

// maxSetAsideCount bounds those files. More damage counts as corruption of the whole journal.
const maxSetAsideCount = 256

// corruptPayload is a payload that fails its checksum.
type corruptPayload struct {
	id      PayloadID
	content []byte
}

// setAside durably saves a corrupt payload, before its extent can be reused.
func setAside(disk device.Disk, payload corruptPayload) error {
	return writeSetAsideFile(disk, fmt.Sprintf("%s%d-%d-%d", SetAsidePrefix, payload.id.Shard, payload.id.Term, payload.id.Index), payload.content)
}

func writeSetAsideFile(disk device.Disk, name string, content []byte) error {
	names, err := disk.List(SetAsidePrefix)
	if err != nil || slices.Contains(names, name) {
		return err
	}
	if len(names) >= maxSetAsideCount {
		return fmt.Errorf("%w: more than %d payloads are damaged", ErrCorrupt, maxSetAsideCount)
	}
	return disk.WriteFile(name, content)
}

// dropCorruptPayload stops counting payload as held, and releases it once content is set aside.
// After an error, the next move of its extent tries again.
func (j *extentJournal) dropCorruptPayload(payload *storedPayload, content []byte) error {
	wasCurrent := false
	j.runLocked(func() {
		wasCurrent, payload.isCorrupt = j.unindexPayload(payload), true
		if payload.extent != nil {
			payload.extent.hasGarbage = true
		}
	})
	if wasCurrent && j.config.OnCorruptPayload != nil {
		j.config.OnCorruptPayload(payload.id)
	}
	if err := setAside(j.config.Disk, corruptPayload{id: payload.id, content: content}); err != nil {
		return err
	}
	j.runLocked(func() { j.releasePayload(payload) })
	return nil
}

// setAsideScanned saves the corrupt payloads of which the journal has no intact copy. Those of one extent share a file if
// its log is released: it may have been free, and a torn first write then damages any number of released payloads.
func (j *extentJournal) setAsideScanned(scanned []*scannedExtent) error {
	for _, e := range scanned {
		var shared []byte
		for _, frame := range e.frames {
			for _, payload := range frame.corruptPayloads {
				if j.HasPayload(payload.id) {
					continue
				}
				if e.logEnd <= j.logStart {
					shared = append(shared, payload.content...)
				} else if err := setAside(j.config.Disk, payload); err != nil {
					return err
				}
			}
		}
		if len(shared) == 0 {
			continue
		}
		if err := writeSetAsideFile(j.config.Disk, fmt.Sprintf("%sextent-%d-%08x", SetAsidePrefix, e.number, wire.Checksum(shared)), shared); err != nil {
			return err
		}
	}
	return nil
}
