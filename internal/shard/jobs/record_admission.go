package jobs

import (
	"errors"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// A mutation without content is never sealed, but its record enlarges the shard's checkpoints. This file admits
// those mutations by space. See journal/bugs/space/records-take-the-reserve.md.

// maxReferenceFillPercent is the fill level from which growthReference is refused. It is within chunkstore.ReserveHalf,
// so the reserves of compaction and checkpoints remain.
const maxReferenceFillPercent = (chunkstore.FullPercent + 100) / 2

// recordGrowth classifies the records that a write adds. A full cluster refuses the higher values first.
type recordGrowth int

const (
	growthNone recordGrowth = iota
	// growthReference makes stored content usable: a marker, a restored tile, and the records of a part or a large object.
	growthReference
	// growthNewData is an empty tile, new attributes or a new upload.
	growthNewData
)

func classifyMutation(write *state.WriteOperation, mutation *protocol.Mutation) recordGrowth {
	isInternal := tile.IsInternalBucket(write.Bucket)
	if mutation.Kind == protocol.MutationSetAttributes && len(mutation.Info.Attributes) > 0 && !isInternal {
		return growthNewData
	}
	if mutation.Kind != protocol.MutationPut || mutation.Info.Size > 0 && !write.IsRestore() {
		return growthNone
	}
	if isInternal && strings.HasSuffix(write.Bucket, tile.UploadsSuffix) {
		return growthNewData
	}
	if manifest, _ := tile.SplitManifest(mutation.Info.Attributes); manifest != nil || isInternal || write.IsRestore() || tile.IsCompletionMarker(mutation.Key) {
		return growthReference
	}
	return growthNewData
}

// CheckRecordCapacity refuses a write whose mutations without content need space that the capacity disks lack.
func (s *Sealer) CheckRecordCapacity(write *state.WriteOperation) error {
	growth := growthNone
	for index := range write.Mutations {
		growth = max(growth, classifyMutation(write, &write.Mutations[index]))
	}
	if growth == growthNone {
		return nil
	}
	_, err := s.term.Stripes.ChooseGeometry(device.CauseSeal)
	if errors.Is(err, chunkstore.ErrFull) && growth == growthReference && s.capacity.getReportedFillPercent(s.term.Maps.GetMap()) < maxReferenceFillPercent {
		// The fill level does not show a full file system, but the chunks that it has refused do.
		_, err = s.term.Stripes.ChooseGeometry(device.CausePurge)
	}
	if errors.Is(err, chunkstore.ErrFull) {
		return s.explainSealFailure(err)
	}
	return nil
}
