package replication

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

// This file has the calls of feature level 1, which carry one whole payload each.

// fetchLevel1Copies is fetchParts for a peer that may lack rpc.MethodReadParts.
func (r *replica) fetchLevel1Copies(source *peer, reads []payloadRead, cause device.Cause) []partRange {
	parts := make([]partRange, len(reads))
	for index, read := range reads {
		if !source.isLive.Load() {
			break
		}
		body := appendUvarints(nil, read.id.Term, read.id.Index, uint64(read.offset), uint64(read.length), uint64(cause))
		if content, err := r.host.callPeer(source, rpc.MethodReadPayload, r.key, wire.AppendUint32(body, read.checksum)); err == nil {
			parts[index] = partRange{tag: wholePart, content: content}
		}
	}
	return parts
}

func (h *Host) handleReadPayload(key replicaKey, reader *wire.Reader) ([]byte, error) {
	read := payloadRead{
		id:     journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()},
		offset: reader.Int(MaxPayloadSize), length: reader.Int(MaxPayloadSize), payloadSize: MaxPayloadSize,
	}
	cause := device.Cause(reader.Int(int(device.CauseCount) - 1))
	read.checksum = reader.Uint32()
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	if part := h.readLocalPart(read, false, cause); part.tag == wholePart {
		return part.content, nil
	}
	return nil, ErrPayloadUnavailable
}

// storeLevel1Copies is storeParts for a voter that may lack rpc.MethodStoreParts.
func (a *redundancyCheck) storeLevel1Copies(memberIndex int, parts []offeredPart) []partTag {
	tags := make([]partTag, len(parts))
	for index, part := range parts {
		if part.tag != wholePart {
			continue
		}
		header := wire.AppendUint32(appendUvarints(nil, part.reference.Term, part.reference.Index), part.checksum)
		if _, err := a.callMember(memberIndex, rpc.MethodStorePayload, append([][]byte{header}, part.content...)...); err != nil {
			break
		}
		tags[index] = wholePart
	}
	return tags
}

func (h *Host) handleStorePayload(key replicaKey, reader *wire.Reader) ([]byte, error) {
	reference := PayloadRef{Term: reader.Uvarint(), Index: reader.Uvarint(), Checksum: reader.Uint32()}
	content := reader.Rest()
	if reader.Err() != nil || len(content) > MaxPayloadSize || wire.Checksum(content) != reference.Checksum {
		return nil, wire.ErrMalformed
	}
	_, err := h.storeRestoredParts(key, []offeredPart{{reference: reference, tag: wholePart, checksum: reference.Checksum, content: [][]byte{content}}})
	return nil, err
}
