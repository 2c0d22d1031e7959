package replication

import (
	"context"
	"slices"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxRestoreBytes bounds the payloads that a node is restoring.
	maxRestoreBytes = 16 << 20
	// Each call counts as at least minRestoreSize, for its sync.
	minRestoreSize = 128 << 10
	// minPayloadCost is the least size that a payload counts as, for one SSD read on each of three nodes.
	minPayloadCost = 32 << 10
)

// planRestore returns what each voter must store so that a payload has copyCount copies. tags is what
// they store, and candidates the indexes in it of those with space. Fragments go to the voters that
// store nothing; if that is not enough, whole payloads replace fragments.
func planRestore(tags []partTag, candidates []int, copyCount int) []partTag {
	planned := slices.Clone(tags)
	for _, index := range candidates {
		if counts := countFragments(planned); planned[index] == noPart && counts.countCopies() < copyCount {
			planned[index] = counts.selectAddedPart()
		}
	}
	for _, index := range candidates {
		if countFragments(planned).countCopies() < copyCount {
			planned[index] = wholePart
		}
	}
	// Without enough voters, whole payloads can replace fragments and add no copy.
	if countFragments(planned).countCopies() <= countFragments(tags).countCopies() {
		return tags
	}
	return planned
}

// planFragments is planRestore for candidates that may have no space for a whole payload.
func planFragments(tags []partTag, candidates []int, copyCount int) []partTag {
	planned := slices.Clone(tags)
	for _, index := range candidates {
		if counts := countFragments(planned); planned[index] == noPart && counts.countCopies() < copyCount && counts.selectAddedPart().isFragment() {
			planned[index] = counts.selectAddedPart()
		}
	}
	return planned
}

// listCandidates returns those of a.answering that have space for size bytes.
func (a *redundancyCheck) listCandidates(size int) []int {
	return slices.DeleteFunc(slices.Clone(a.answering), func(index int) bool {
		if a.table.self.contains(index) {
			return !a.replica.host.getSpace().hasCapacity(size, hardLimit)
		}
		return !a.table.peers[index].getSpace().hasCapacity(size, hardLimit)
	})
}

// restorePayloads adds parts on the voters until each payload has enough copies. holdings is parallel
// to references, has the tag on each member, and is updated.
func (a *redundancyCheck) restorePayloads(references []PayloadRef, holdings [][]partTag) {
	r, h := a.replica, a.replica.host
	size, fragmentSize := 0, 0
	for index, reference := range references {
		size += reference.Size
		if tag := countFragments(holdings[index]).selectAddedPart(); tag.isFragment() {
			fragmentSize += tag.getSize(reference.Size)
		}
	}
	// A nearly full journal may have space for only some of the payloads.
	if half := len(references) / 2; half > 0 && len(a.listCandidates(size)) < len(a.listCandidates(0)) {
		a.restorePayloads(references[:half], holdings[:half])
		a.restorePayloads(references[half:], holdings[half:])
		return
	}
	// After the loss of a node, every shard that it had would otherwise restore all its staged tiles at once.
	h.config.Governor.Wait(admission.Restore, int64(max(size, minRestoreSize, len(references)*minPayloadCost)))
	h.restoreBytes.Acquire(context.Background(), int64(size), sched.Forever)
	defer h.restoreBytes.Release(int64(size))
	candidates, wholeCandidates := a.listCandidates(fragmentSize), a.listCandidates(size)
	copyCount := clustermap.PayloadCopyCount - a.assumedCount
	var needed []PayloadRef
	var neededHoldings, plans [][]partTag
	r.runLocked(func() {
		for index, reference := range references {
			plan := planRestore(planFragments(holdings[index], candidates, copyCount), wholeCandidates, copyCount)
			if r.leader == a.leader && r.payloads.retained[reference.Index] == reference && !slices.Equal(plan, holdings[index]) {
				needed = append(needed, reference)
				neededHoldings = append(neededHoldings, holdings[index])
				plans = append(plans, plan)
			}
		}
	})
	contents := r.ReadPayloads(needed, device.CauseRepair)
	sched.RunParallel(h.scheduler, len(candidates), func(position int) {
		memberIndex := candidates[position]
		var parts []offeredPart
		var partHoldings [][]partTag
		for index, reference := range needed {
			if tag := plans[index][memberIndex]; tag != neededHoldings[index][memberIndex] && contents[index] != nil {
				parts = append(parts, newRestoredPart(reference, contents[index], tag))
				partHoldings = append(partHoldings, neededHoldings[index])
			}
		}
		for index, tag := range a.storeParts(memberIndex, parts) {
			partHoldings[index][memberIndex] = tag
		}
	})
}

func newRestoredPart(reference PayloadRef, content []byte, tag partTag) offeredPart {
	if tag == wholePart {
		return offeredPart{reference: reference, tag: tag, checksum: reference.Checksum, content: [][]byte{content}}
	}
	return newOfferedPart(reference, encodeFragments([][]byte{content}, tag.getDataCount())[tag.getPosition()])
}

// storeParts returns the tag that the voter then durably has for each payload, or nil. The request has
// a count, and each payload's term, index, size, checksum and framedPart.
func (a *redundancyCheck) storeParts(memberIndex int, parts []offeredPart) (tags []partTag) {
	if len(parts) == 0 {
		return nil
	}
	body := [][]byte{wire.AppendUvarint(nil, len(parts))}
	for _, part := range parts {
		header := wire.AppendUint32(appendUvarints(nil, part.reference.Term, part.reference.Index, uint64(part.reference.Size)), part.reference.Checksum)
		body = append(append(body, appendPartHeader(header, part.tag, part.checksum)), part.content...)
	}
	response, err := a.callMember(memberIndex, rpc.MethodStoreParts, body...)
	if err != nil || len(response) != len(parts) {
		return nil
	}
	for _, tag := range response {
		tags = append(tags, partTag(tag))
	}
	return tags
}

func (h *Host) handleStoreParts(key replicaKey, reader *wire.Reader) ([]byte, error) {
	parts := make([]offeredPart, reader.Int(maxCallPayloadCount))
	for index := range parts {
		reference := PayloadRef{Term: reader.Uvarint(), Index: reader.Uvarint(), Size: reader.Int(MaxPayloadSize), Checksum: reader.Uint32()}
		framed := readFramedPart(reader, reference)
		if framed == nil {
			return nil, wire.ErrMalformed
		}
		parts[index] = newOfferedPart(reference, framed)
	}
	return h.storeRestoredParts(key, parts)
}

// storeRestoredParts ignores the payloads that the replica has released already. It returns the tag
// that the journal durably has for each.
func (h *Host) storeRestoredParts(key replicaKey, parts []offeredPart) (tags []byte, err error) {
	r := h.findReplica(key)
	if r == nil {
		return nil, errReplicaMissing
	}
	if !packSpace(h.refreshUsage()).hasCapacity(sumPartSizes(parts), hardLimit) {
		return nil, ErrStagingFull
	}
	var sequence journal.Sequence
	r.runLocked(func() {
		if r.state == stateRemoved {
			err = errReplicaMissing
			return
		}
		for _, part := range parts {
			reference := part.reference
			isReleased := r.payloads.isLoaded && reference.Index <= r.applyingIndex && r.payloads.retained[reference.Index].Term != reference.Term
			if payload, isNeeded := r.convertToJournal(&part); isNeeded && !isReleased {
				record := journal.Record{Log: emptyRecord, Cause: device.CauseRepair, Payloads: []journal.Payload{payload}, MaxDelay: lazySyncDelay}
				raiseTo(&h.payloadSequence, uint64(h.journal.Append(record)))
				h.logSizeSinceLogTruncation.Add(1)
			}
			tags = append(tags, byte(h.getLocalTag(r.getPayloadID(reference))))
		}
		sequence = journal.Sequence(h.payloadSequence.Load())
	})
	if err != nil {
		return nil, err
	}
	return tags, h.syncThrough(sequence)
}
