package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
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

func TestRunningSetMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKeys := func() []tile.RoutingKey {
		keys := []tile.RoutingKey{"a", "b", "c", "d"}[random.IntN(4):]
		return keys[:min(len(keys), 1+random.IntN(5)/4)]
	}
	var set runningSet
	var list []*runningWrite
	for now := range time.Duration(5000) {
		list = slices.DeleteFunc(list, func(running *runningWrite) bool { return running.expiresAt <= now })
		set.removeExpired(now)
		list = append(list, &runningWrite{id: protocol.RequestID{byte(now), byte(now >> 8)}, keys: drawKeys(), expiresAt: sched.Forever})
		set.add(list[len(list)-1])
		switch index := random.IntN(len(list)); random.IntN(4) {
		case 0:
			list[index].expiresAt = sched.Forever
		case 1:
			list[index].expiresAt = now + 5
			set.addExpiring(list[index])
		default:
			set.remove(list[index])
			list = slices.Delete(list, index, index+1)
		}
		keys := drawKeys()
		expected := slices.DeleteFunc(slices.Clone(list), func(running *runningWrite) bool { return !slices.ContainsFunc(keys, running.contains) })
		if found := set.listOverlapping(keys); !slices.Equal(found, expected) || len(set.byID) != len(list) {
			t.Fatalf("step %d: found %d of %d writes, expected %d of %d", now, len(found), len(set.byID), len(expected), len(list))
		}
	}
}

func BenchmarkRunningWrites(b *testing.B) {
	var running RunningWrites
	writes := make([]WritePrecondition, maxRunningWriteCount)
	for index := range writes {
		writes[index].ID, writes[index].Keys = protocol.RequestID{byte(index), byte(index >> 8)}, []tile.RoutingKey{tile.RoutingKey(fmt.Sprint("slide/", index))}
		writes[index].Call.ConnectionID, writes[index].IsOverwrite = 1, true
	}
	for index := 0; b.Loop(); index++ {
		arrived := &writes[index%len(writes)]
		running.EndAttempt(arrived.ID, false, 0)
		running.add(arrived, 0)
		running.findOvertaken(arrived, 0, 0)
		running.hasOtherWith(arrived, 2)
	}
}
