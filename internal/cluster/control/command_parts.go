package control

import (
	"encoding/json"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// A command above replication.MaxCommandSize, such as the whole map after a forced recovery, takes several log entries.
// Replicas store its parts, and apply it with the last one, so no leader ever sees a partial map.

const commandPartSize = 1 << 20

// commandPart is a slice of an encoded command.
type commandPart struct {
	Index   int    `json:"index"`
	IsLast  bool   `json:"is_last,omitempty"`
	Content []byte `json:"content"`
}

// mayCommitInParts is also true below level 3 for a forced recovery, because the upgrade cannot be finalized before it.
// A member of an earlier release then stops with a version error.
func mayCommitInParts(current *state, changes *delta) bool {
	isRecovered := func(record shardRecord) bool { return record.Recovery.Generation > 0 }
	return current.HasLevel(clustermap.Level3) || changes != nil && slices.ContainsFunc(changes.Shards, isRecovered)
}

func (l *leader) proposeInParts(encoded []byte) error {
	parts := slices.Collect(slices.Chunk(encoded, commandPartSize))
	for index, content := range parts {
		part := &commandPart{Index: index, IsLast: index == len(parts)-1, Content: content}
		if err := l.propose(command{Format: clustermap.Level3, Part: part}); err != nil {
			return err
		}
	}
	return nil
}

// applyPart requires g.mutex. A first part discards those of a leader that has failed before its last.
func (g *group) applyPart(part *commandPart, batch kv.Batch) error {
	if part.Index == 0 {
		g.discardParts(batch)
	}
	if part.Index != len(g.parts) {
		return fmt.Errorf("part %d of a command follows %d parts", part.Index, len(g.parts))
	}
	g.parts = append(g.parts, part.Content)
	if !part.IsLast {
		batch.Set(encodeKey(kindPart, uint32(part.Index)), part.Content)
		return nil
	}
	var whole command
	if err := json.Unmarshal(slices.Concat(g.parts...), &whole); err != nil {
		return err
	}
	g.discardParts(batch)
	return g.applyCommand(&whole, batch)
}

func (g *group) discardParts(batch kv.Batch) {
	for index := range g.parts {
		batch.Delete(encodeKey(kindPart, uint32(index)))
	}
	g.parts = nil
}
