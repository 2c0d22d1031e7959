package state

import (
	"fmt"
	"strings"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

func TestViolatedInvariantsPanicWithTheirValues(t *testing.T) {
	for expected, damage := range map[string]func(*Machine){
		"is referenced, but removed": func(m *Machine) { clear(m.segments.loaded) },
		"of 9000 tile bytes has -1 live bytes": func(m *Machine) {
			for _, damaged := range m.segments.loaded {
				damaged.LiveBytes--
			}
		},
		"0 of -1 tiles": func(m *Machine) { m.totals.TileCount-- },
	} {
		t.Run(expected, func(t *testing.T) {
			filled := &filledShard{Machine: NewMachine(sched.Real{}, kv.NewMemory().Attach(sched.Real{}), clustermap.Shard{ID: 1})}
			if _, err := filled.Load(0); err != nil {
				t.Fatal(err)
			}
			if err := filled.applyOperations(listSampleOperations()[:1], []int{0}); err != nil {
				t.Fatal(err)
			}
			damage(filled.Machine)
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("the panic is %q, expected %q", message, expected)
				}
			}()
			deletion := &WriteOperation{Bucket: "bucket", Mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "slide/1/0_0"}}}
			t.Errorf("Apply returned %v", filled.applyOperations([]Operation{deletion}, []int{0}))
		})
	}
}
