package replication

import (
	"bytes"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

const (
	formatVersion = 1
	// batchVersion replaces formatVersion in a batch. A batch of version 1 has no recipient, and the
	// sender of version 2 cannot apply a shard's inserts.
	batchVersion = 3
)

// newVersionedReader returns a reader that is positioned after the version byte.
func newVersionedReader(content []byte) (*wire.Reader, error) {
	return newReaderOfVersion(content, formatVersion)
}

func newReaderOfVersion(content []byte, expected byte) (*wire.Reader, error) {
	reader := wire.NewReader(content)
	if version := reader.Byte(); version != expected {
		return nil, fmt.Errorf("replication format version %d is not supported; expected %d", version, expected)
	}
	return reader, nil
}

func readNodeID(reader *wire.Reader) clustermap.NodeID {
	return clustermap.NodeID(reader.Int(math.MaxUint32))
}

func readShardID(reader *wire.Reader) clustermap.ShardID {
	return clustermap.ShardID(reader.Int(math.MaxUint32))
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

// messageKind is a raftpb.MessageType, or one of the kinds from kindLeaderHeartbeat up.
type messageKind uint8

const (
	kindAppend          = messageKind(raftpb.MsgApp)
	kindAppendResponse  = messageKind(raftpb.MsgAppResp)
	kindVote            = messageKind(raftpb.MsgVote)
	kindVoteResponse    = messageKind(raftpb.MsgVoteResp)
	kindPreVote         = messageKind(raftpb.MsgPreVote)
	kindPreVoteResponse = messageKind(raftpb.MsgPreVoteResp)
	kindTimeoutNow      = messageKind(raftpb.MsgTimeoutNow)
)

const (
	// kindLeaderHeartbeat is a Raft heartbeat that gets no response.
	kindLeaderHeartbeat messageKind = 64 + iota
	// kindStepDown ends the sender's leadership of term.
	kindStepDown
	// kindConfirm asks whether the recipient's term is at most term. hint identifies the check.
	kindConfirm
	// kindConfirmResponse repeats hint. flag is set if the recipient has reached a later term.
	kindConfirmResponse
	// kindStateQuery asks for a kindStateReport. hint is the sender's boot ID. flag is set if
	// the sender knows the recipient as a voter, which the recipient may not have learned yet.
	kindStateQuery
	// kindStateReport has a voter's term and last entry, and repeats hint.
	kindStateReport
	// kindSnapshotRequest answers an append to a replica that has no applied state.
	kindSnapshotRequest
	// kindRedundancyCheckRequest reports that the sender has lost a payload.
	kindRedundancyCheckRequest
	// kindReportWithdrawal shortens the log of the sender's kindStateReport to logTerm and index.
	kindReportWithdrawal
	// kindCommitNotice says that the entry with logTerm at index commit is committed.
	kindCommitNotice
	// kindClockQuery is for no replica, and needs feature level 3. term is the sender's boot ID, and hint its monotonic time.
	kindClockQuery
	// kindClockReading repeats both. index is the wall time, in Unix nanoseconds, at which the query arrived. With flag, it
	// is that at which the batch left, and commit is the time in between.
	kindClockReading
)

// message has the fields of raftpb.Message that are sent; flag is Reject and hint is RejectHint.
// A kindVote sets flag if it is part of a leadership transfer, and a kindAppend if it ends with an entry of an aligned round.
type message struct {
	kind                               messageKind
	flag                               bool
	shard                              clustermap.ShardID
	from, to                           replicaID
	term, logTerm, index, commit, hint uint64
	// entries follow index. Each that describes a payload whose index is above commit has it in
	// payloads; a coded entry has a framedPart of it.
	entries  []*raftpb.Entry
	payloads [][]byte
}

const transferContext = "CampaignTransfer"

func convertFromRaft(source *raftpb.Message) message {
	return message{
		kind: messageKind(source.GetType()), flag: source.GetReject() || string(source.GetContext()) == transferContext,
		to: replicaID(source.GetTo()), term: source.GetTerm(), logTerm: source.GetLogTerm(), index: source.GetIndex(),
		hint: source.GetRejectHint(),
	}
}

// convertToRaft puts the result and the targets of its pointers into one allocation.
func (m *message) convertToRaft(messageType raftpb.MessageType) *raftpb.Message {
	block := &struct {
		result                                 raftpb.Message
		messageType                            raftpb.MessageType
		from, term, logTerm, index, commit, to uint64
		hint                                   uint64
		isRejected                             bool
	}{
		messageType: messageType, from: uint64(m.from), to: uint64(m.to), term: m.term, logTerm: m.logTerm,
		index: m.index, commit: m.commit, hint: m.hint, isRejected: m.flag,
	}
	result := &block.result
	result.Type, result.From, result.To, result.Term = &block.messageType, &block.from, &block.to, &block.term
	result.LogTerm, result.Index, result.Commit, result.Entries = &block.logTerm, &block.index, &block.commit, m.entries
	result.RejectHint, result.Reject = &block.hint, &block.isRejected
	if m.kind == kindVote && m.flag {
		result.Context = []byte(transferContext)
	}
	return result
}

// appendTo encodes everything but the payloads.
func (m *message) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(append(buffer, byte(m.kind)), m.flag)
	buffer = appendUvarints(buffer, uint64(m.shard), uint64(m.from.getSequence()), uint64(m.to.getSequence()),
		m.term, m.logTerm, m.index, m.commit, m.hint)
	return appendEntries(buffer, m.entries)
}

// readMessage takes the message's payloads from payloadReader, without copying them.
func readMessage(reader, payloadReader *wire.Reader, sender, recipient clustermap.NodeID) message {
	result := message{
		kind: messageKind(reader.Byte()), flag: reader.Bool(), shard: readShardID(reader),
		from: newReplicaID(uint32(reader.Int(math.MaxUint32)), sender), to: newReplicaID(uint32(reader.Int(math.MaxUint32)), recipient),
		term: reader.Uvarint(), logTerm: reader.Uvarint(), index: reader.Uvarint(), commit: reader.Uvarint(), hint: reader.Uvarint(),
	}
	result.entries = readEntries(reader, result.index)
	for _, entry := range result.entries {
		parsed := parseEntry(entry)
		if parsed.Payload.Index <= result.commit {
			continue
		}
		var payload []byte
		if parsed.dataCount > 1 {
			payload = readFramedPart(payloadReader, parsed.Payload)
		} else if content := payloadReader.Raw(parsed.Payload.Size); wire.Checksum(content) == parsed.Payload.Checksum {
			payload = content
		}
		if payload == nil {
			reader.Fail()
		}
		result.payloads = append(result.payloads, payload)
	}
	return result
}

// appendEntries encodes a count and then each entry's term, type and data.
func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = wire.AppendUvarint(buffer, len(entries))
	for _, entry := range entries {
		buffer = wire.AppendBytes(append(wire.AppendUvarint(buffer, entry.GetTerm()), byte(entry.GetType())), entry.GetData())
	}
	return buffer
}

// readEntries copies the data, so that the log does not pin a buffer that holds payloads.
func readEntries(reader *wire.Reader, previousIndex uint64) []*raftpb.Entry {
	count := reader.Count()
	if count == 0 {
		return nil
	}
	entries := make([]*raftpb.Entry, 0, count)
	for len(entries) < count && reader.Err() == nil {
		block := &struct {
			entry       raftpb.Entry
			term, index uint64
			entryType   raftpb.EntryType
		}{term: reader.Uvarint(), index: previousIndex + uint64(len(entries)) + 1, entryType: raftpb.EntryType(reader.Byte())}
		entry := &block.entry
		entry.Term, entry.Index, entry.Type, entry.Data = &block.term, &block.index, &block.entryType, bytes.Clone(reader.Bytes())
		entries = append(entries, entry)
	}
	return entries
}

// An entry's data starts with a varint: the payload's size, plus one of these kinds or the data
// fragment count of a coded entry, shifted by entryKindShift. The checksum follows unless the size is 0,
// and then the command. A copy entry has the term and index of its coded entry in place of a command.
const (
	entryKindPlain = 0
	entryKindCopy  = 1
	entryKindShift = 24
)

// encodeProposal returns the data of an entry that is not coded if dataCount is 1.
func encodeProposal(command []byte, payload PayloadRef, dataCount int) []byte {
	if dataCount == 1 {
		return encodeEntryData(entryKindPlain, payload, command)
	}
	return encodeEntryData(dataCount, payload, command)
}

func encodeCopyEntry(payload PayloadRef) []byte {
	return encodeEntryData(entryKindCopy, payload, appendUvarints(nil, payload.Term, payload.Index))
}

func encodeEntryData(kind int, payload PayloadRef, rest []byte) []byte {
	data := wire.AppendUvarint(make([]byte, 0, len(rest)+8), payload.Size|kind<<entryKindShift)
	if payload.Size > 0 {
		data = wire.AppendUint32(data, payload.Checksum)
	}
	return append(data, rest...)
}

func isProposal(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

// parseEntry returns the zero Entry for an entry that is not a proposal.
func parseEntry(entry *raftpb.Entry) (result Entry) {
	if !isProposal(entry) {
		return result
	}
	reader := wire.NewReader(entry.GetData())
	prefix := reader.Int(maxDataCount<<entryKindShift | MaxPayloadSize)
	if size := prefix & (1<<entryKindShift - 1); size > 0 {
		result.Payload = PayloadRef{Term: entry.GetTerm(), Index: entry.GetIndex(), Size: size, Checksum: reader.Uint32()}
		result.dataCount = prefix >> entryKindShift
	}
	if result.dataCount == entryKindCopy {
		result.isCopy = true
		result.Payload.Term, result.Payload.Index = reader.Uvarint(), reader.Uvarint()
	}
	result.Index, result.Command = entry.GetIndex(), reader.Rest()
	return result
}

// heartbeat is the part of a batch that is sent once per tick.
type heartbeat struct {
	address string
	// isRequest asks for heartbeats in return.
	isRequest      bool
	hearsRecipient bool
	// declinesLeadership is set while the sender's SSD is slow or its replicas are catching up.
	declinesLeadership bool
	// These need clustermap.Level4, because they share the byte of declinesLeadership.
	declinesOptionalTransfers, isFullOfLeaders bool
	// recipientPosition is the sender's record of the recipient. checkedPosition is the recipient's record
	// of the sender that the sender has last found in its history.
	recipientPosition, checkedPosition journalPosition
}

const declinesOptionalFlag, fullOfLeadersFlag = 2, 4

// batch is what one node sends to another: the version, the fields below in order, and then the
// payloads of all messages, concatenated.
type batch struct {
	// recipient differs from the receiving node if that has the address of a removed one.
	sender, recipient clustermap.NodeID
	journalPosition   journalPosition
	space             journalSpace
	// skippedTickCount is the number of coming ticks at which the idle sender sends nothing.
	skippedTickCount int64
	hasHeartbeat     bool
	heartbeat        heartbeat
	messages         []byte
}

func (b *batch) encode() []byte {
	buffer := append(make([]byte, 0, 48+len(b.messages)), batchVersion)
	buffer = b.journalPosition.appendTo(appendUvarints(buffer, uint64(b.sender), uint64(b.recipient)))
	buffer = wire.AppendBool(appendUvarints(buffer, uint64(b.space), uint64(b.skippedTickCount)), b.hasHeartbeat)
	if h := &b.heartbeat; b.hasHeartbeat {
		buffer = wire.AppendBool(wire.AppendBytes(buffer, h.address), h.isRequest)
		buffer = wire.AppendBool(wire.AppendBool(buffer, h.hearsRecipient), h.declinesLeadership)
		if h.declinesOptionalTransfers {
			buffer[len(buffer)-1] |= declinesOptionalFlag
		}
		if h.isFullOfLeaders {
			buffer[len(buffer)-1] |= fullOfLeadersFlag
		}
		buffer = h.checkedPosition.appendTo(h.recipientPosition.appendTo(buffer))
	}
	return wire.AppendBytes(buffer, b.messages)
}

// readBatch leaves reader at the payloads.
func readBatch(reader *wire.Reader) batch {
	result := batch{
		sender: readNodeID(reader), recipient: readNodeID(reader), journalPosition: readPosition(reader), space: journalSpace(reader.Uvarint()),
		skippedTickCount: int64(reader.Int(idleTickCount)), hasHeartbeat: reader.Bool(),
	}
	if result.hasHeartbeat {
		h := &result.heartbeat
		h.address, h.isRequest, h.hearsRecipient = reader.Text(), reader.Bool(), reader.Bool()
		flags := reader.Byte()
		h.declinesLeadership, h.declinesOptionalTransfers = flags&^(declinesOptionalFlag|fullOfLeadersFlag) != 0, flags&declinesOptionalFlag != 0
		h.isFullOfLeaders = flags&fullOfLeadersFlag != 0
		h.recipientPosition, h.checkedPosition = readPosition(reader), readPosition(reader)
	}
	result.messages = reader.Bytes()
	return result
}
