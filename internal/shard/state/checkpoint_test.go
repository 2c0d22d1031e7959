package state

import (
	"bytes"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
)

func listCheckpointOperations() []Operation {
	segments := listSampleOperations()[0].(*WriteOperation).Segments
	manifest := &checkpoint.Manifest{Term: 2, Index: 9, Runs: []checkpoint.Run{{First: checkpoint.PartID{Term: 2, Number: 1}, PartCount: 1}}}
	return []Operation{
		&CheckpointOperation{Cause: device.CausePurge, Manifest: manifest, Parts: segments},
		&AdoptOperation{Segments: segments, References: []SegmentReference{{Segment: segments[0].Layout.ID, ReferencingShard: 2, Bytes: 9}}},
	}
}

func TestReplayInOneBatchLeavesNoChangeAfterTheCheckpoint(t *testing.T) {
	original := newSlideShard(t, 1, level3CommandVersion)
	original.commit(&AdoptOperation{}, 0)
	original.commit(&CheckpointOperation{Manifest: &checkpoint.Manifest{Term: 1, Index: 1}}, 0)
	restarted := newSlideShard(t, 1, level3CommandVersion)
	restarted.applyEntries(original.log...)
	if urgentIndex := restarted.GetView().GetCheckpointStatus().UrgentIndex; urgentIndex != 1 {
		t.Errorf("UrgentIndex is %d, expected 1, which the checkpoint covers", urgentIndex)
	}
}

func TestRecordsOfUnknownKindsAreCheckpointedAndRestored(t *testing.T) {
	key, value := []byte("\xf8suffix"), []byte("\x07a later version")
	var part []byte
	writer := checkpoint.NewWriter(checkpoint.PartID{}, 1<<20, nil, func(_ checkpoint.PartID, content []byte, _ bool) error {
		part = content
		return nil
	})
	if err := writer.Add(key, value); err != nil || !IsCheckpointed(key) {
		t.Fatalf("the record is left out, or gave error %v", err)
	}
	manifest, err := writer.Finish(checkpoint.Manifest{Index: 1}, checkpoint.Run{})
	if err != nil {
		t.Fatal(err)
	}
	restored := map[string][]byte{}
	restorer := Restorer{Target: clustermap.Shard{ID: 3}, Source: 3, Manifest: manifest, Put: func(key, value []byte) error {
		restored[string(key)] = slices.Clone(value)
		return nil
	}}
	err = restorer.Restore(func(checkpoint.PartID) ([]byte, error) { return part, nil })
	if stored := restored[string(codec.GetRecordKey(3, key[0]))+"suffix"]; err != nil || !bytes.Equal(stored, value) {
		t.Fatalf("restored %q with error %v, expected %q", stored, err, value)
	}
}
