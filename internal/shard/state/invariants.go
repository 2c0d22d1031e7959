package state

import (
	"fmt"
)

// A violated invariant is a bug or damaged memory. It ends the process before the batch is committed,
// so the stored state stays as it was.

func (m *Machine) failInvariant(format string, values ...any) {
	panic(fmt.Sprintf("shard %d violates an invariant after log index %d: ", m.id, m.totals.AppliedIndex) + fmt.Sprintf(format, values...))
}

// getPayload returns a payload that an index entry refers to.
func (m *Machine) getPayload(index uint64) *Payload {
	payload := m.payloads[index]
	if payload == nil {
		m.failInvariant("payload %d is referenced, but released", index)
	}
	return payload
}

// checkInvariants checks the totals, and the payloads and segments that the entries have changed.
func (c *applyContext) checkInvariants() {
	for _, changed := range c.changedPayloads {
		if changed.LiveCount < 0 || changed.LiveBytes < changed.LiveCount || changed.LiveBytes > changed.Ref.Size || changed.LiveCount == 0 && changed.LiveBytes != 0 {
			c.failInvariant("payload %d of %d bytes has %d live bytes in %d tiles", changed.Ref.Index, changed.Ref.Size, changed.LiveBytes, changed.LiveCount)
		}
	}
	// Until a split has copied both records of a delete or a restore, the child may count that content twice.
	isImporting := c.rangeState.Load().Phase == PhaseImporting
	for _, changed := range c.changedSegments {
		if changed.LiveBytes < 0 || changed.LiveBytes > changed.Layout.TileBytes && !isImporting {
			c.failInvariant("segment %v of %d tile bytes has %d live bytes", changed.Layout.ID, changed.Layout.TileBytes, changed.LiveBytes)
		}
	}
	t := &c.totals
	if t.StagedCount < 0 || int64(t.StagedCount) > t.TileCount || t.StagedBytes < 0 || t.StagedBytes > t.PinnedBytes || int64(t.StagedBytes) > t.LiveBytes {
		c.failInvariant("%d of %d tiles and %d of %d live bytes are staged, in payloads of %d bytes", t.StagedCount, t.TileCount, t.StagedBytes, t.LiveBytes, t.PinnedBytes)
	}
}
