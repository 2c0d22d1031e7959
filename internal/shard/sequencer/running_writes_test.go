package sequencer

import (
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

func TestOverwriteOvertakesConditionalWriteOnlyToSupersedeALateOne(t *testing.T) {
	newWrite := func(number byte, isOverwrite, isLate bool) *WritePrecondition {
		startedAt := time.Duration(number) * time.Second
		return &WritePrecondition{
			ID: protocol.RequestID{number}, Fence: protocol.Fence{Index: 1}, Keys: []tile.RoutingKey{"key"}, IsOverwrite: isOverwrite,
			ReceivedAt: startedAt,
			WriteTrailer: protocol.WriteTrailer{
				Call: protocol.Call{ConnectionID: uint64(number)}, Timing: protocol.Timing{StartedAt: startedAt, IsLate: isLate},
			},
		}
	}
	for _, isLate := range []bool{false, true} {
		var running RunningWrites
		running.add(newWrite(1, true, isLate), 0)
		running.add(newWrite(2, false, true), 0)
		arrived := newWrite(3, true, false)
		if overtaken, _ := running.findOvertaken(arrived, arrived.ReceivedAt, arrived.ReceivedAt); (overtaken == nil) != isLate {
			t.Errorf("with isLate %t, the overwrite waits for %v", isLate, overtaken)
		}
	}
}
