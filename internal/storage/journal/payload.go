package journal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// storedPayload is one appended copy of a payload.
type storedPayload struct {
	id PayloadID
	// sequence is that of the record that appended it. Of two copies, the higher one is current.
	sequence Sequence
	size     int
	checksum uint32
	fragment uint8

	// parts is set while the payload is queued; extent and offset are set afterwards.
	parts  [][]byte
	extent *extent
	offset int64
	// headSize bytes of a split payload precede their offset by the frame's header.
	headSize   int
	isReleased bool
	// isCorrupt marks a copy that is not indexed, and pins its extent until it is set aside.
	isCorrupt bool
}

func (j *extentJournal) HasPayload(id PayloadID) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.payloads[id] != nil
}

func (j *extentJournal) FindPayload(id PayloadID) (fragment uint8, isHeld bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if payload := j.payloads[id]; payload != nil {
		return payload.fragment, true
	}
	return 0, false
}

func (j *extentJournal) ListPayloads() []PayloadID {
	var ids []PayloadID
	j.runLocked(func() { ids = slices.Collect(maps.Keys(j.payloads)) })
	slices.SortFunc(ids, func(a, b PayloadID) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
	})
	return ids
}

func (j *extentJournal) ReleasePayload(id PayloadID) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if payload := j.payloads[id]; payload != nil {
		j.releasePayload(payload)
	}
}

// indexPayload makes payload the current copy and returns the previous one, if any.
func (j *extentJournal) indexPayload(payload *storedPayload) *storedPayload {
	previous := j.payloads[payload.id]
	if previous != nil {
		j.livePayloadSize -= int64(previous.size)
	}
	j.payloads[payload.id] = payload
	j.livePayloadSize += int64(payload.size)
	return previous
}

// unindexPayload reports whether payload was the current copy.
func (j *extentJournal) unindexPayload(payload *storedPayload) bool {
	isCurrent := j.payloads[payload.id] == payload
	if isCurrent {
		delete(j.payloads, payload.id)
		j.livePayloadSize -= int64(payload.size)
	}
	return isCurrent
}

func (j *extentJournal) releasePayload(payload *storedPayload) {
	j.unindexPayload(payload)
	payload.isReleased, payload.parts = true, nil
	j.detachPayload(payload)
}

func (j *extentJournal) detachPayload(payload *storedPayload) {
	e := payload.extent
	if e == nil {
		return
	}
	payload.extent = nil
	e.liveCount--
	e.liveSize -= int64(payload.size)
	e.hasGarbage = true
	if e.liveCount == 0 && e != j.logExtent {
		j.updateExtents()
	} else if j.isWorthMoving(e) {
		j.cleanerSignal.Notify()
	}
}

// pinPayload returns the current copy of id and its state now. If that has an extent, the extent
// is not recycled before readPinned is called.
func (j *extentJournal) pinPayload(id PayloadID) (payload *storedPayload, state storedPayload) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if payload = j.payloads[id]; payload == nil {
		return nil, state
	}
	if payload.extent != nil {
		payload.extent.readerCount++
	}
	return payload, *payload
}

func (j *extentJournal) unpinExtent(e *extent) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if e.readerCount--; e.readerCount == 0 && e.liveCount == 0 {
		j.updateExtents()
	}
}

// readPinned reads a range of a payload that pinPayload returned, and unpins its extent.
func (j *extentJournal) readPinned(payload *storedPayload, offset, length int, cause device.Cause) ([]byte, error) {
	if payload.extent != nil {
		defer j.unpinExtent(payload.extent)
	}
	if length == -1 {
		length = payload.size - offset
	}
	if offset < 0 || length < 0 || offset > payload.size-length {
		return nil, fmt.Errorf("offset %d and length %d are outside the payload size %d", offset, length, payload.size)
	}
	if payload.extent == nil {
		return sliceParts(payload.parts, offset, length), nil
	}
	return payload.readRange(payload.extent, offset, length, cause)
}

// sliceParts returns a range of the concatenation of parts.
func sliceParts(parts [][]byte, offset, length int) []byte {
	content := make([]byte, 0, length)
	for _, part := range parts {
		skipped := min(offset, len(part))
		offset, part = offset-skipped, part[skipped:]
		content = append(content, part[:min(len(part), length-len(content))]...)
	}
	return content
}

func (j *extentJournal) ReadPayload(id PayloadID, offset, length int, cause device.Cause) ([]byte, error) {
	payload, state := j.pinPayload(id)
	if payload == nil {
		return nil, ErrPayloadMissing
	}
	return j.readPinned(&state, offset, length, cause)
}

func (j *extentJournal) VerifyPayload(id PayloadID) error {
	payload, state := j.pinPayload(id)
	if payload == nil {
		return ErrPayloadMissing
	}
	content, err := j.readPinned(&state, 0, -1, device.CauseScrub)
	if device.IsIOError(err) {
		j.reportFailure(err) // Otherwise an unreadable copy would count as one of three.
	}
	if err != nil || wire.Checksum(content) == state.checksum {
		return err
	}
	if err := j.dropCorruptPayload(payload, content); err != nil && !errors.Is(err, device.ErrNoSpace) {
		j.reportFailure(err)
		return err
	}
	return fmt.Errorf("%w: payload of shard %d, term %d, index %d", ErrCorrupt, id.Shard, id.Term, id.Index)
}
