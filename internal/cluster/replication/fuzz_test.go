package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/wire"
)

func FuzzParsers(f *testing.F) {
	proposal := newPut(1, 20)
	entries := []*raftpb.Entry{{Term: new(uint64(2)), Data: encodeProposal(proposal.Command, PayloadRef{Size: 20, Checksum: wire.Checksum(proposal.Payload...)}, 1)}}
	appended := message{kind: kindAppend, term: 2, index: 1, logTerm: 1, entries: entries}
	f.Add(append((&batch{sender: 1, hasHeartbeat: true, messages: appended.appendTo(nil)}).encode(), generatePayload(1, 20)...))
	f.Add(encodeLogRecord(replicaKey{1, 1}, hardState{2, 0, 1}, entryID{1, 1}, entries))
	offer := snapshotOffer{descriptor: descriptor{membership: &membership{members: []member{{id: 1, address: "node1"}}}}}
	f.Add(offer.encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = readSnapshotOffer(wire.NewReader(content))
		_, _, _ = decodeConfigChange(content)
		_ = (&recovery{states: map[replicaKey]*raftState{}}).replayRecord(1, content)
		reader, err := newReaderOfVersion(content, batchVersion)
		if err != nil {
			return
		}
		for messages := wire.NewReader(readBatch(reader).messages); messages.Len() > 0; {
			if m := readMessage(messages, reader, 1, 2); wire.SumLengths(m.payloads) > len(content) {
				t.Errorf("payloads are larger than the input of %d bytes", len(content))
			}
		}
	})
}
