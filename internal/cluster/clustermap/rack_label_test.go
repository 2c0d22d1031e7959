package clustermap

import "testing"

func TestSpellingsOfOneRackAreUnified(t *testing.T) {
	for _, label := range []string{
		"Rack-1 ", " Rack-1", "rack-1", "Rack_1", "Rack 1", "Rack - 1", "Rack\u20131", "Rack-1\u00a0", "Ra\u200bck-1",
		"Rack-\uff11", "\ufeffRack-1\r",
	} {
		nodes := []Node{{Rack: label}, {Rack: "Rack-1"}, {Rack: "Rack-1"}, {Rack: "Rack-11 "}, {Rack: "Rack-1-1"}, {}}
		UnifyRacks(nodes)
		for index, expected := range []string{"Rack-1", "Rack-1", "Rack-1", "Rack-11", "Rack-1-1", ""} {
			if nodes[index].Rack != expected {
				t.Errorf("with %q, node %d has the label %q, expected %q", label, index, nodes[index].Rack, expected)
			}
		}
		if joined := GetRackLabel(nodes, label); joined != "Rack-1" {
			t.Errorf("a further node with %q gets the label %q", label, joined)
		}
	}
}
