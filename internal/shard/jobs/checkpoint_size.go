package jobs

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

const (
	// baseMarginDivisor gives the share by which a base may exceed its estimate, which lags, and a chain its base.
	baseMarginDivisor = 8
	// slackDivisor gives the share of the space for seals that checkpoints may take before their quota has it.
	slackDivisor = 8
	// maxStripeCost bounds the capacity bytes of one byte in a full stripe.
	maxStripeCost = 2
	maxRecordSize = tile.MaxStoredKeyLength + tile.MaxAttributesSize
)

// checkpointSize has capacity bytes.
type checkpointSize struct {
	// chainBytes is the size of the committed checkpoint, and baseBytes that of a base of the present records.
	chainBytes, baseBytes int64
	// expansionBytes is what a base would gain if every indexed tile got a record of its own.
	expansionBytes int64
}

func (s checkpointSize) getMaxBaseBytes() int64 { return s.baseBytes + s.baseBytes/baseMarginDivisor }

// checkpointSizer estimates the size of a shard's next base. Records compress by any factor, so it encodes a base
// without storing it whenever the error could matter. The runner's lock guards its fields.
type checkpointSizer struct {
	*environment
	last baseSample
	// inheritedErrorBytes bounds the error of last until this term has a measurement.
	inheritedErrorBytes int64
	isStarted           bool
}

// baseSample is a measured base.
type baseSample struct {
	baseBytes, expansionBytes int64
	// These are the shard's counts, state.VersionTotals.EntryBytes and checkpoint.KeyLog.GetChangedBytes at its start.
	tileCount, indexedCount, versionBytes, changedBytes int64
}

// startSample returns a sample without baseBytes and expansionBytes.
func (s *checkpointSizer) startSample() baseSample {
	totals := s.state.GetTotals()
	return baseSample{
		tileCount: totals.CountTileRecords(), indexedCount: totals.Indexed.TileCount, versionBytes: totals.Versions.EntryBytes,
		changedBytes: s.state.GetKeyLog().GetChangedBytes(),
	}
}

func (s *checkpointSizer) finishSample(sample baseSample, baseBytes, expansionBytes int64) {
	sample.baseBytes, sample.expansionBytes = baseBytes, expansionBytes
	s.last, s.inheritedErrorBytes, s.isStarted = sample, 0, true
}

// getMaxErrorBytes bounds the change of a base's size since the last sample.
func (s *checkpointSizer) getMaxErrorBytes() int64 {
	// The key log does not have the size of a deleted record.
	expiredBytes := max(s.last.versionBytes-s.state.GetTotals().Versions.EntryBytes, 0)
	return s.inheritedErrorBytes + maxStripeCost*(s.state.GetKeyLog().GetChangedBytes()-s.last.changedBytes+expiredBytes)
}

// estimateSize assumes that the tiles since the last sample have records of the same mean size.
func (s *checkpointSizer) estimateSize() checkpointSize {
	addedCount := max(s.state.GetTotals().CountTileRecords()-s.last.tileCount, 0)
	addedBytes := min(s.last.baseBytes/max(s.last.tileCount, 1)*addedCount, s.getMaxErrorBytes(), s.last.baseBytes)
	indexedShare := min(float64(s.state.GetTotals().Indexed.TileCount)/float64(max(s.last.indexedCount, 1)), 1)
	return checkpointSize{
		chainBytes: s.state.GetSegments().GetTotals().CheckpointBytes, baseBytes: s.last.baseBytes + addedBytes,
		expansionBytes: int64(indexedShare * float64(s.last.expansionBytes)),
	}
}

// estimateReservedSize is estimateSize with the largest base that deletes can cause.
func (s *checkpointSizer) estimateReservedSize(clusterMap *clustermap.Map) checkpointSize {
	size := s.estimateSize()
	if size.expansionBytes > 0 && s.mayExpandOnDelete(clusterMap) {
		size.baseBytes += size.expansionBytes
	}
	return size
}

// getSlackBytes returns by how much the shard's checkpoints may exceed their quota. In a full cluster it is the
// shard's share of 1% of the capacity, which only checkpoints may use.
func (s *checkpointSizer) getSlackBytes(clusterMap *clustermap.Map) int64 {
	freePercent := chunkstore.FullPercent - s.capacity.getFillPercent(clusterMap)
	return getShardBytesPerPercent(clusterMap) * int64(max(freePercent/slackDivisor, 1))
}

// scheduleMeasurement starts a measurement once the estimate may be wrong by more than its margin and the slack.
// The cost is thus proportional to the changes, and a cluster with much free space has none.
func (s *checkpointSizer) scheduleMeasurement(clusterMap *clustermap.Map) {
	sample := s.startSample()
	if !s.isStarted {
		s.finishSample(sample, s.state.GetSegments().GetTotals().CheckpointBytes, 0)
		missingCount := sample.tileCount - s.state.GetCheckpointStatus().Manifest.CountRecords()
		s.inheritedErrorBytes = s.last.baseBytes + maxStripeCost*maxRecordSize*max(missingCount, 0)
		if sample.indexedCount > 0 {
			// The segments' live bytes include the pages of listing tables.
			pageBytes := s.state.GetSegments().GetTotals().LiveBytes - s.state.GetTotals().GetSealedLiveBytes()
			s.inheritedErrorBytes += maxStripeCost * max(pageBytes, 0)
		}
	}
	toleratedBytes := max(s.last.baseBytes/baseMarginDivisor, checkpoint.SmallestRunSize)
	if errorBytes := s.getMaxErrorBytes(); errorBytes <= toleratedBytes || errorBytes <= s.getSlackBytes(clusterMap) ||
		!s.runner.canStart(jobCheckpointSizing) {
		return
	}
	run := &checkpointRun{environment: s.environment, checkpointPlan: checkpointPlan{isBase: true}, lastNumber: new(uint64)}
	s.runner.start(task{kind: jobCheckpointSizing, run: func() error { return s.measureBase(run) }, finish: func(err error) {
		if err == nil {
			s.finishSample(sample, run.measuredBytes, run.expansionBytes)
		}
	}})
}

func (s *checkpointSizer) measureBase(run *checkpointRun) (err error) {
	if run.limits, err = s.choosePartLimits(device.CauseCheckpoint); err != nil {
		return err
	}
	var encryptedMap []byte
	if s.term.ID == checkpoint.MapShard {
		encryptedMap = s.node.ExportMap().Encrypted
	}
	snapshot := s.state.NewSnapshot()
	defer snapshot.Close()
	writer := run.newWriter(encryptedMap, run.measurePart)
	if err := run.addRecords(snapshot, nil, writer); err != nil {
		return err
	}
	_, err = writer.Finish(checkpoint.Manifest{}, checkpoint.Run{})
	return err
}
