package jobs

import (
	"bytes"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

var errHasDeadRecord = errors.New("the checkpoint has a dead record of the purge's target")

// purgeCheckpoint replaces the checkpoint by a base, if it has the key or the attributes of a dead tile of
// target, or if its next run would. It returns the segments that must be freed.
func (c *Checkpointer) purgeCheckpoint(target purgeTarget) (dead []chunkstore.SegmentID, err error) {
	var manifest *checkpoint.Manifest
	err = c.runner.waitUntil(func() bool {
		manifest = c.state.GetCheckpointStatus().Manifest
		return c.runner.countRunning(jobCheckpoint) == 0
	})
	if err != nil {
		return nil, err
	}
	isRecovered := clustermap.GetGeneration(c.term.Number) > 0 && !manifest.IsOfGeneration(c.term.Number)
	if isRecovered || manifest.HasRecords() && c.mayHaveDeadRecord(manifest, target) {
		if err := c.replaceCheckpoint(device.CausePurge); err != nil {
			return nil, err
		}
	}
	c.state.RLock()
	defer c.state.RUnlock()
	for _, part := range c.state.SelectSegments(func(candidate *state.Segment) bool {
		return checkpoint.IsPart(candidate.Layout.ID) && candidate.LiveBytes == 0
	}) {
		dead = append(dead, part.Layout.ID)
	}
	return dead, nil
}

// mayHaveDeadRecord is also true after any error.
func (c *Checkpointer) mayHaveDeadRecord(manifest *checkpoint.Manifest, target purgeTarget) bool {
	pendingKeys, isComplete := c.state.GetKeyLog().ListKeys(manifest)
	snapshot := c.state.NewSnapshot()
	defer snapshot.Close()
	iterator, err := snapshot.NewIterator(codec.GetShardSpan(c.term.ID))
	if err != nil {
		return true
	}
	checker := &deadRecordChecker{target: target, current: iterator, key: codec.GetRecordKey(c.term.ID, 0)}
	isAffected := slices.ContainsFunc(pendingKeys, func(key string) bool { return checker.checkRecord([]byte(key), nil) != nil }) ||
		c.visitRuns(manifest.Runs, device.CausePurge, checker.checkRecord) != nil
	// Another replica may have pending keys that this one lacks.
	return iterator.Close() != nil || isAffected || !isComplete
}

// deadRecordChecker compares the records of a checkpoint with the current ones.
type deadRecordChecker struct {
	target  purgeTarget
	current kv.Iterator
	key     []byte
}

func (d *deadRecordChecker) findCurrent(kind byte, suffix []byte) ([]byte, bool) {
	d.key = append(append(d.key[:codec.RecordKeyPrefixLength-1], kind), suffix...)
	return d.current.Find(d.key)
}

// checkRecord returns errHasDeadRecord if the record tells anything about a dead tile of the target.
func (d *deadRecordChecker) checkRecord(key, value []byte) error {
	routingKeys, isKnown := state.ListRecordKeys(key, value)
	if prefix := []byte(d.target.prefix); !isKnown && (bytes.Contains(key, prefix) || bytes.Contains(value, prefix)) {
		if current, isFound := d.findCurrent(key[0], key[1:]); !isFound || value != nil && !bytes.Equal(current, value) {
			return errHasDeadRecord
		}
	}
	for _, routingKey := range routingKeys {
		if !d.target.matches(routingKey) {
			continue
		}
		current, isFound := d.findCurrent(codec.IndexRecordKind, []byte(routingKey))
		if !isFound || key[0] == codec.IndexRecordKind && value != nil && !hasSameInfo(routingKey, current, value) {
			return errHasDeadRecord
		}
	}
	return nil
}

// hasSameInfo reports whether two index values differ at most in their locations.
func hasSameInfo(key tile.RoutingKey, a, b []byte) bool {
	skipLocation := func(value []byte) []byte {
		reader := wire.NewReader(value[1:])
		tileindex.ReadLocation(reader)
		return reader.Rest()
	}
	return key.IsCatalog() || bytes.Equal(skipLocation(a), skipLocation(b))
}

// replaceCheckpoint writes a base, once no checkpoint is being written. After an error, the previous checkpoint stays.
func (c *Checkpointer) replaceCheckpoint(cause device.Cause) error {
	isStarted, isFinished := false, false
	var result error
	err := c.runner.waitUntil(func() bool {
		if !isStarted && c.runner.countRunning(jobCheckpoint) == 0 {
			isStarted, c.needsBase = true, true
			c.startRun(c.planRun(c.state.GetCheckpointStatus(), cause), func(err error) { isFinished, result = true, err })
		}
		return isFinished
	})
	if err != nil {
		return err
	}
	return result
}
