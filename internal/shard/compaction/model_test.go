package compaction

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"stripeseal/internal/storage/device"
)

const (
	// stepsPerTurnover is the number of calls of the policy, between jobs, in one turnover.
	stepsPerTurnover = 60
	turnoverCount    = 10
)

type workload string

const (
	wholeStudies workload = "studies"
	waves        workload = "waves"
	uniform      workload = "uniform"
	// overwrites replaces tiles with skew: 80% of the writes go to 20% of the keys.
	overwrites workload = "overwrites"
	// surges spends the budget on uniform deletes, and then deletes 65 to 95% at once.
	surges workload = "surges"
	// creep alternates waves that leave segments just under and just over the self-paying share.
	creep workload = "creep"
)

type chooser func([]Candidate, Conditions) ([]int, device.Cause)

type scenario struct {
	workload               workload
	dataCount, parityCount int
	// framingPercent is the directory's size relative to the tiles.
	framingPercent int
	segmentCount   int
	turnover       time.Duration
	reclaimTime    time.Duration
}

func (s scenario) String() string {
	return fmt.Sprintf("%s/%d+%d/framing%d/segments%d/turnover%v", s.workload, s.dataCount, s.parityCount, s.framingPercent, s.segmentCount, s.turnover)
}

const (
	modelTileSize   = 6000
	tilesPerSegment = 200
	segmentsInStudy = 8
)

type modelSegment struct {
	tiles                          []*modelTile
	liveCount                      int
	writtenAt, dueAt, lastDeleteAt time.Duration
}

type modelTile struct {
	// segment is nil while the tile is staged.
	segment           *modelSegment
	isDead, isCounted bool
}

// model is one shard, with tiles of equal size.
type model struct {
	scenario
	choose chooser
	random *rand.Rand
	now    time.Duration
	ledger Ledger
	// cluster sees all of traffic.
	cluster   ClusterBudget
	traffic   DiskTraffic
	waveCount int

	// keys has the live tile of each key, and free the keys without one.
	keys     []*modelTile
	free     []int
	staged   []*modelTile
	segments []*modelSegment

	logicalBytes, writtenBytes, liveBytes int64
}

func newModel(s scenario, choose chooser, seed uint64) *model {
	m := &model{scenario: s, choose: choose, random: rand.New(rand.NewPCG(seed, 1)), keys: make([]*modelTile, s.segmentCount*tilesPerSegment)}
	for key := range m.keys {
		m.put(key)
	}
	return m
}

func (m *model) getStoredBytes(tileCount int) int {
	return tileCount * modelTileSize * (100 + m.framingPercent) / 100 * (m.dataCount + m.parityCount) / m.dataCount
}

func (m *model) writeSegment(tiles []*modelTile) int64 {
	written := &modelSegment{tiles: tiles, liveCount: len(tiles), writtenAt: m.now}
	for _, tile := range tiles {
		tile.segment = written
	}
	m.segments = append(m.segments, written)
	m.writtenBytes += int64(m.getStoredBytes(len(tiles)))
	return int64(m.getStoredBytes(len(tiles)))
}

func (m *model) stage(tile *modelTile) {
	tile.segment = nil
	if m.staged = append(m.staged, tile); len(m.staged) < tilesPerSegment {
		return
	}
	for _, sealed := range m.staged {
		if !sealed.isCounted {
			m.logicalBytes += modelTileSize
		}
		sealed.isCounted = true
	}
	m.liveBytes += tilesPerSegment * modelTileSize
	writtenBytes := m.writeSegment(m.staged)
	m.ledger.RecordSeal(tilesPerSegment*modelTileSize, writtenBytes, m.liveBytes)
	m.traffic.SealBytes += writtenBytes
	m.staged = nil
}

func (m *model) put(key int) {
	m.keys[key] = &modelTile{}
	m.traffic.PutBytes += modelTileSize
	m.stage(m.keys[key])
}

func (m *model) delete(key int) {
	tile := m.keys[key]
	tile.isDead, m.keys[key] = true, nil
	segment := tile.segment
	if segment == nil {
		m.staged = slices.DeleteFunc(m.staged, func(other *modelTile) bool { return other == tile })
		return
	}
	if !IsDue(len(segment.tiles), segment.liveCount) {
		segment.dueAt = m.now
	}
	segment.liveCount--
	segment.lastDeleteAt = m.now
	m.liveBytes -= modelTileSize
}

func (m *model) deleteWave(fraction float64) {
	for key, tile := range m.keys {
		if tile != nil && m.random.Float64() < fraction {
			m.delete(key)
			m.free = append(m.free, key)
		}
	}
}

// writeTile deletes what the workload requires to make space for one tile, and writes it.
func (m *model) writeTile() {
	for len(m.free) == 0 {
		key := m.random.IntN(len(m.keys))
		switch m.workload {
		case waves:
			m.deleteWave(0.4 + 0.3*m.random.Float64())
			continue
		case surges:
			if m.waveCount++; m.waveCount%(2*len(m.keys)) == 0 {
				m.deleteWave(0.65 + 0.3*m.random.Float64())
				continue
			}
		case creep:
			m.waveCount++
			m.deleteWave([]float64{0.61, 0.1, 0.35}[m.waveCount%3])
			continue
		case wholeStudies:
			// The study size is not a multiple of the segment size.
			const studySize = segmentsInStudy*tilesPerSegment + 77
			for member := key / studySize * studySize; member < min((key/studySize+1)*studySize, len(m.keys)); member++ {
				m.delete(member)
				m.free = append(m.free, member)
			}
			continue
		case overwrites:
			if m.random.IntN(5) > 0 {
				key = key / 5 * 5
			}
		}
		m.delete(key)
		m.free = append(m.free, key)
	}
	m.put(m.free[0])
	m.free = m.free[1:]
}

// compact runs jobs until the policy returns none.
func (m *model) compact() {
	conditions := Conditions{StripeCapacity: tilesPerSegment * modelTileSize, MinStripeBytes: tilesPerSegment * modelTileSize / 8, ReclaimTime: m.reclaimTime}
	for {
		m.segments = slices.DeleteFunc(m.segments, func(segment *modelSegment) bool { return segment.liveCount == 0 })
		candidates := make([]Candidate, len(m.segments))
		var totals SegmentTotals
		for index, segment := range m.segments {
			candidates[index] = Candidate{
				TileBytes: len(segment.tiles) * modelTileSize, LiveBytes: segment.liveCount * modelTileSize, StoredBytes: m.getStoredBytes(len(segment.tiles)),
				SinceLastDelete: m.now - segment.lastDeleteAt, SinceDue: m.now - segment.dueAt, Age: m.now - segment.writtenAt,
			}
			totals.TileBytes += int64(candidates[index].TileBytes)
			totals.StoredBytes += int64(candidates[index].StoredBytes)
		}
		totals.LiveBytes, m.traffic.StoredBytes = m.liveBytes, totals.StoredBytes
		conditions.BudgetBytes = m.ledger.GetBudget(m.liveBytes)
		conditions.Cluster, _ = m.cluster.Update(m.traffic, func() SegmentTotals { return totals }, m.reclaimTime, m.now)
		victims, _ := m.choose(candidates, conditions)
		if len(victims) == 0 {
			return
		}
		var survivors []*modelTile
		for _, index := range victims {
			survivors = append(survivors, slices.DeleteFunc(m.segments[index].tiles, func(tile *modelTile) bool { return tile.isDead })...)
			m.segments[index].liveCount = 0
		}
		if size := len(survivors) * modelTileSize; size >= conditions.MinStripeBytes {
			writtenBytes := m.writeSegment(survivors)
			m.ledger.RecordCompaction(writtenBytes)
			m.traffic.CompactionBytes += writtenBytes
		} else {
			m.ledger.RecordRestage(int64(size))
			m.traffic.RestagedBytes += int64(size)
			m.liveBytes -= int64(size)
			for _, tile := range survivors {
				m.stage(tile)
			}
		}
	}
}

// getDeadFraction returns the dead share of the sealed bytes.
func (m *model) getDeadFraction() float64 {
	tileCount := 0
	for _, segment := range m.segments {
		tileCount += len(segment.tiles)
	}
	return 1 - float64(m.liveBytes)/float64(max(tileCount, 1)*modelTileSize)
}

// outcome is the write amplification and the dead space of a run. The worst turnover and the dead
// space leave out the first two turnovers.
type outcome struct {
	cumulative, worstTurnover, meanDead, peakDead float64
	// peakStored is the most capacity bytes for each byte of a turnover.
	peakStored float64
}

func (o outcome) String() string {
	return fmt.Sprintf("%.2fx, worst turnover %.2fx, dead %.0f%% mean, %.0f%% peak, stored %.2f", o.cumulative, o.worstTurnover, 100*o.meanDead, 100*o.peakDead, o.peakStored)
}

func (m *model) run() outcome {
	const warmUpSteps, stepCount = 2 * stepsPerTurnover, turnoverCount * stepsPerTurnover
	var result outcome
	var logical, written []int64
	m.compact()
	m.now += m.turnover
	for step := range stepCount {
		m.now += m.turnover / stepsPerTurnover
		for range (step+1)*len(m.keys)/stepsPerTurnover - step*len(m.keys)/stepsPerTurnover {
			m.writeTile()
		}
		m.compact()
		logical, written = append(logical, m.logicalBytes), append(written, m.writtenBytes)
		result.cumulative = max(result.cumulative, float64(m.writtenBytes)/float64(m.logicalBytes))
		if step < warmUpSteps {
			continue
		}
		result.peakStored = max(result.peakStored, float64(m.traffic.StoredBytes)/float64(len(m.keys)*modelTileSize))
		dead := m.getDeadFraction()
		result.meanDead, result.peakDead = result.meanDead+dead/(stepCount-warmUpSteps), max(result.peakDead, dead)
		if start, _ := slices.BinarySearch(logical, m.logicalBytes-int64(len(m.keys))*modelTileSize+1); start > warmUpSteps {
			result.worstTurnover = max(result.worstTurnover, float64(m.writtenBytes-written[start-1])/float64(m.logicalBytes-logical[start-1]))
		}
	}
	return result
}
