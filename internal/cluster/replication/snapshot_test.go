package replication

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

func TestSnapshotSlotsAreLimitedAndExpire(t *testing.T) {
	const waiting = maxIncomingSnapshots + 1
	var slots snapshotSlots
	for shard := range clustermap.ShardID(maxIncomingSnapshots) {
		if !slots.use(shard+1, 0) {
			t.Fatalf("shard %d got no slot", shard+1)
		}
	}
	if slots.use(waiting, 0) || !slots.use(clustermap.ControlShard, 0) || !slots.use(1, 0) {
		t.Error("without a free slot, expected only the holders and the control group to proceed")
	}
	slots.release(1)
	if !slots.use(waiting, 0) || slots.use(1, snapshotSlotTimeout-1) {
		t.Error("expected a released slot to go to one other shard")
	}
	if !slots.use(1, snapshotSlotTimeout) {
		t.Error("the slots of unresponsive senders have not expired")
	}
}

func TestSnapshotKeysMustAscendInsideTheSpans(t *testing.T) {
	spans := []kv.Span{{Start: []byte("b"), End: []byte("e")}}
	for keys, isValid := range map[string]bool{"bcd": true, "bdc": false, "bcc": false, "ab": false, "de": false} {
		incoming := incomingSnapshot{loader: kv.NewMemory().Attach(sched.Real{}).NewLoader()}
		isAccepted := true
		// Each key has a chunk of its own.
		for _, key := range []byte(keys) {
			reader := wire.NewReader(wire.AppendBytes(wire.AppendKey(nil, nil, []byte{key}), "value"))
			if err := incoming.loadRecords(reader, spans); err != nil {
				t.Fatal(err)
			}
			isAccepted = isAccepted && reader.Err() == nil
		}
		if isAccepted != isValid {
			t.Errorf("keys %q: accepted is %t, expected %t", keys, isAccepted, isValid)
		}
	}
}
