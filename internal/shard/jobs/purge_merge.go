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

// newRewriter returns a relocator that adds its stripes to p.smallSegments while space is short.
func (p *Purger) newRewriter(usesReserve bool) *relocator {
	return &relocator{environment: p.environment, usesReserve: usesReserve, onRewritten: func(record state.SegmentRecord) {
		clusterMap := p.term.Maps.GetMap()
		p.runner.lock()
		defer p.runner.unlock()
		isSmall := record.Layout.ChunkDataSize+chunkstore.HeaderSize < clusterMap.Settings.ChunkSize*3/4
		if isSmall && (usesReserve || p.capacity.isUnderPressure(clusterMap)) {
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
		for ; err == nil && count < len(p.smallSegments); count++ {
			layout := p.smallSegments[count].Layout
			if contentSize += layout.GetDirectoryOffset() + layout.DirectorySize; contentSize > limits.getCapacity() {
				break
			}
		}
		if err == nil && count == len(p.smallSegments) && !isEager {
			return nil
		}
		if merged := p.smallSegments[:count]; count > 1 {
			previousCount := len(p.smallSegments)
			err = p.mergeSegments(merged)
			// A merge that wrote several small stripes would repeat forever.
			p.smallSegments = p.smallSegments[:min(len(p.smallSegments), previousCount+1)]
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

// mergeSegments rewrites those of written that the shard still has and shares with no other.
func (p *Purger) mergeSegments(written []state.SegmentRecord) error {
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
		err = p.newRewriter(true).rewriteSegments(written, device.CausePressure)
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
