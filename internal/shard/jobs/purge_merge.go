package jobs

import (
	"cmp"
	"slices"

	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// A purge rewrites one segment at a time, so each holder of a shared segment writes a small stripe with its own headers
// and padding. A nearly full cluster has no space for that growth. There, a shard merges those stripes into full ones.

// A stripe is merged if its padding exceeds a maxPaddingDivisor-th of its content.
const maxPaddingDivisor = 64

// newRewriter returns a relocator that adds its padded stripes to p.smallSegments while space is short.
func (p *Purger) newRewriter(usesReserve bool) *relocator {
	return &relocator{environment: p.environment, usesReserve: usesReserve, onRewritten: func(record state.SegmentRecord) {
		clusterMap := p.term.Maps.GetMap()
		p.runner.lock()
		defer p.runner.unlock()
		layout := record.Layout
		contentSize := layout.GetDirectoryOffset() + layout.DirectorySize
		isPadded := layout.DataCount*layout.ChunkDataSize-contentSize > contentSize/maxPaddingDivisor
		if isPadded && (usesReserve || p.capacity.isUnderPressure(clusterMap)) {
			p.smallSegments = append(p.smallSegments, record)
		}
	}}
}

// mergeSmallSegments rewrites p.smallSegments, one stripe at a time, and waits until they are freed. If isEager, it also
// writes a stripe that they do not fill. A merge only saves space, so one that finds none is left for the next call.
func (p *Purger) mergeSmallSegments(isEager bool) error {
	for len(p.smallSegments) > 1 {
		limits, err := p.newRewriter(true).chooseStripeLimits(device.CausePressure)
		count, contentSize := 0, 0
		// The last one overflows the stripe, so that the packer can fill that without padding. The rest is merged again.
		for ; err == nil && count < len(p.smallSegments) && contentSize <= limits.getCapacity(); count++ {
			layout := p.smallSegments[count].Layout
			contentSize += layout.GetDirectoryOffset() + layout.DirectorySize
		}
		if err == nil && contentSize <= limits.getCapacity() && !isEager {
			return nil
		}
		if merged := p.smallSegments[:count]; count > 1 {
			previousCount := len(p.smallSegments)
			err = p.mergeSegments(merged, contentSize > limits.getCapacity())
			// Only the last new stripe, which has the rest, is merged again. With several, the merges could repeat forever.
			p.smallSegments = slices.Delete(p.smallSegments, previousCount, max(len(p.smallSegments)-1, previousCount))
		}
		if isOutOfSpace(err) {
			return nil
		}
		if err != nil {
			return err
		}
		p.smallSegments = p.smallSegments[max(count, 1):]
	}
	return nil
}

// mergeSegments rewrites those of written that the shard still has and shares with no other. It passes isolatesRest to the relocator.
func (p *Purger) mergeSegments(written []state.SegmentRecord, isolatesRest bool) error {
	var segments []*state.Segment
	var readErr error
	err := p.runner.waitUntil(func() bool {
		segments = nil
		for _, record := range written {
			current, err := p.state.FindSegment(record.Layout.ID)
			if readErr = cmp.Or(readErr, err); current != nil && current.LiveBytes > 0 && !current.IsShared() {
				segments = append(segments, current)
			}
		}
		if slices.ContainsFunc(segments, func(current *state.Segment) bool { return !p.locks.isIdle(current) }) {
			return false
		}
		written = listRecords(segments)
		p.locks.lockSegments(written)
		return true
	})
	if err != nil {
		return err
	}
	err = readErr
	if err == nil {
		rewriter := p.newRewriter(true)
		rewriter.isolatesRest = isolatesRest
		err = rewriter.rewriteSegments(written, device.CausePressure)
	}
	p.runner.lock()
	p.locks.unlockSegments(written)
	p.runner.unlock()
	if err != nil {
		return err
	}
	var emptied []chunkstore.SegmentID
	for _, record := range written {
		if p.relocator.getLiveBytes(record.Layout) == 0 {
			emptied = append(emptied, record.Layout.ID)
		}
	}
	return p.waitForFree(emptied)
}
