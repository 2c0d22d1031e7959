package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	id := newReplicaID(1, 2)
	entries := []*raftpb.Entry{{Term: new(uint64(3)), Type: new(raftpb.EntryNormal), Data: []byte("entry")}}
	stored := descriptor{
		shard: clustermap.Shard{ID: 4, Range: tile.Range{Start: "a", End: "b"}}, id: id, state: stateInstalling,
		membership: &membership{
			members: []member{{id: id, incarnation: 5, address: "node:1", isVoter: true}}, nextSequence: 2, placement: []clustermap.NodeID{2}, mapVersion: 6,
		},
	}
	sent := message{kind: kindAppend, flag: true, shard: 4, from: id, to: newReplicaID(7, 8), term: 3, logTerm: 2, index: 9, commit: 10, hint: 11, entries: entries}
	payload := PayloadRef{Term: 3, Index: 9, Size: 15, Checksum: 16}
	for name, encoded := range map[string][]byte{
		"log-record":   encodeLogRecord(replicaKey{shard: 4, id: id}, hardState{term: 3, vote: uint64(id), commit: 10}, entryID{term: 2, index: 9}, entries),
		"record-kinds": {recordLog, recordPositions, recordFlushed},
		"mark":         journalPosition{incarnation: 5, epoch: 12, bootID: 13, sequence: 14}.appendTo(nil),
		"descriptor":   append(getKey(4, descriptorSuffix), stored.encode()...),
		"message":      sent.appendTo([]byte{batchVersion}),
		"coded-entry":  encodeProposal([]byte("command"), payload, 3),
		"copy-entry":   encodeCopyEntry(payload),
		"fragment-3+2": encodeFragments([][]byte{[]byte("a coded payload")}, 3)[4],
		"fragment-2+2": encodeFragments([][]byte{[]byte("a coded payload")}, 2)[4],
	} {
		golden.Check(t, name, encoded)
	}
}
