package state

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

func TestDetachedWriteKeepsItsAttributesWhenTheBodyIsReused(t *testing.T) {
	body := []byte("attributes")
	requested := []protocol.Mutation{{Info: tile.Info{Attributes: body}}}
	write := &WriteOperation{Mutations: requested, Placements: []Placement{{SegmentNumber: 1}}}
	write.DetachStagedData()
	if clear(body); string(requested[0].Info.Attributes) != "attributes" {
		t.Errorf("the request's attributes are %q after the reuse of its body", requested[0].Info.Attributes)
	}
}
