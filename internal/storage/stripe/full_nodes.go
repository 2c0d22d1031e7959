package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// Only a write shows that a full node has space again, because its file system may be what is full.
// A stripe that cannot do without such nodes writes their chunks first, one at a time. A full cluster
// then writes nothing, however often its seals are retried. See journal/decisions/simulation.md.

// fullNodeLockTimeout limits the wait for another stripe's writes to nodes that were full.
const fullNodeLockTimeout = 250 * time.Millisecond

// planPlacement returns the destinations of a new stripe. If wereFull is not nil, it has those that
// were full, and the stripe needs some of them. The caller calls release when it has tried them.
func (s *store) planPlacement(layout *segment.Layout, cause device.Cause) (others, wereFull *placement, release func()) {
	plan := func() {
		others = s.newPlacement(layout, listPositions(layout), cause, getRackLimit(s.getMap().Nodes, chunkstore.FullPercent))
		if cause == device.CauseRebalance {
			others.preferGroup(s.GetGroups().getGroup(layout))
			others.avoidNearlyFullNodes()
		}
		wereFull = others.separateFullNodes(layout.GetWidth())
	}
	// Stripes that competed for a node's last slot would keep it marked as full.
	if plan(); wereFull == nil || !s.fullNodeLock.Acquire(context.Background(), 1, fullNodeLockTimeout) {
		return others, wereFull, func() {}
	}
	plan()
	return others, wereFull, func() { s.fullNodeLock.Release(1) }
}

// avoidNearlyFullNodes makes them the last choice.
func (p *placement) avoidNearlyFullNodes() {
	for index := range p.destinations {
		if entry := &p.destinations[index]; entry.node.FillPercent >= nearlyFullPercent {
			entry.rank = rankFailing
		}
	}
}

// CountWideningDestinations returns the most chunks of one stripe that the members which are not nearly full can take.
func CountWideningDestinations(nodes []clustermap.Node) int {
	return countDestinations(nodes, getRackLimit(nodes, chunkstore.FullPercent), func(node *clustermap.Node) bool {
		return node.IsMember() && node.FillPercent < nearlyFullPercent && !node.IsFileSystemFull
	})
}

// separateFullNodes removes and returns the destinations that were full, if fewer than width others
// remain. The failing ones go with them, and so stay the last choice.
func (p *placement) separateFullNodes(width int) *placement {
	if !slices.ContainsFunc(p.destinations, func(entry destination) bool { return entry.wasFull }) {
		return nil
	}
	var others, wereFull []destination
	otherCount, otherRacks := 0, newRackCounter(p.racks.limit)
	for _, entry := range p.destinations {
		if entry.wasFull || entry.rank == rankFailing {
			wereFull = append(wereFull, entry)
		} else {
			if others = append(others, entry); otherRacks.addChunk(entry.node) {
				otherCount++
			}
		}
	}
	if otherCount >= width {
		return nil
	}
	p.destinations = others
	return &placement{destinations: wereFull, racks: p.racks}
}

// ErrNodeFilled is the error of a stripe write that may succeed with a narrower stripe.
var ErrNodeFilled = fmt.Errorf("%w: a node of the stripe has become full", ErrTooFewNodes)

// explainFailure returns the error of a failed stripe write. It matches chunkstore.ErrFull, for which
// shards refuse writes, only if no narrower stripe has space either.
func (s *store) explainFailure(err error, cause device.Cause) error {
	if !errors.Is(err, chunkstore.ErrFull) {
		return err
	}
	if _, geometryErr := s.ChooseGeometry(cause); geometryErr != nil {
		return err
	}
	return ErrNodeFilled
}

// writeToFullNodes stores the chunks at positions in turn, and stops at the first that no node takes.
func (w *stripeWrite) writeToFullNodes(positions []int, wereFull *placement) (stored []chunkWrite, err error) {
	for _, position := range positions {
		w.hasFullNode.Store(true)
		node := wereFull.takeNode(position)
		if node == nil {
			return stored, fmt.Errorf("%w: %w", ErrTooFewNodes, chunkstore.ErrFull)
		}
		write := w.storeChunk(position, node, wereFull)
		if write.err != nil {
			return stored, write.describeError()
		}
		stored = append(stored, write)
	}
	return stored, nil
}
