package checkpoint

import "time"

// This file decides when a run is written, and what it replaces. journal/decisions/index-checkpoints.md has the costs.

// A change that is urgent is written after QuietDelay without another, or else after BusyDelay. Without
// credit, it is written after MaxDelay.
const (
	QuietDelay = 2 * time.Second
	BusyDelay  = 5 * time.Second
	MaxDelay   = 2 * time.Minute
)

const (
	// SmallestRunSize is what a run takes on the disks at least: one block of data and three of parity.
	SmallestRunSize = 16 << 10
	// bytesPerCredit keeps that overhead at 1% of the bytes that are written and deleted.
	bytesPerCredit = 100 * SmallestRunSize
	// minStagedBytes of puts are worth a run that lists them, although none is sealed.
	minStagedBytes = 8 * SmallestRunSize
	// Below minPaidBytes of traffic, the overhead of a run and of its early seal can exceed the write budget, so
	// saved credit does not pay for that run.
	minPaidBytes = 32 * SmallestRunSize
	// A shard saves up to maxCredit runs. It may owe maxDebt, for the last changes before it falls idle.
	maxCredit, maxDebt = 32, 4
	deficitExpiry      = 10 * time.Minute

	// mergeCount runs of one tier are merged, unless they have finalRunSize bytes.
	mergeCount   = 32
	finalRunSize = 1 << 20
	finalTier    = 255
	maxRunCount  = 1024
	// A base is due once the chain has garbageFactor records for each current one, and minGarbageCount more.
	garbageFactor, minGarbageCount = 3, 1024
	// With a tombstone for each record, an overdue base adds a 15th to the cost of a steady load's runs.
	overdueGarbageFactor, overdueRunCount = 32, 4 * maxRunCount

	// A base of smallBaseCount records costs no more than any other run.
	smallBaseCount = 64
)

// Activity is what a shard's log has done. The indexes are those of its last entry of each kind.
type Activity struct {
	// ChangeIndex counts every change of a record that checkpoints have.
	ChangeIndex uint64
	// UrgentIndex leaves out the changes that a recovery could not use, or redoes by itself: puts that are
	// only staged, the catalog, and the locations of chunks.
	UrgentIndex uint64
	// VacatedIndex counts the moves of tiles out of a segment, whose free then waits for a checkpoint.
	VacatedIndex uint64
}

// Observation is the input of a Pacer.
type Observation struct {
	Now time.Duration
	Activity
	// CoveredIndex is the Index of the last checkpoint.
	CoveredIndex uint64
	// TrafficBytes is the total size of the tiles that were written, plus that of the deleted ones.
	TrafficBytes int64
	KeyLogSize   int
	// FreeDelay is how long a free may wait.
	FreeDelay time.Duration
	// MapLag is for how long a version of the cluster map has been waiting. It makes no run due.
	MapLag time.Duration
}

// Pacer trades the age of a shard's checkpoint against the overhead of small runs. The zero value is ready.
type Pacer struct {
	previous  Observation
	isStarted bool
	credit    float64
	// recentBytes is the traffic since the last run.
	recentBytes int64
	// changedAt and urgentAt are the last changes; waitingSince is the first urgent one that no run has.
	changedAt, urgentAt, waitingSince time.Duration
	isWaiting                         bool
}

// Observe is called regularly, and reports whether a run is due.
func (p *Pacer) Observe(o Observation) bool {
	if p.isStarted {
		earnedBytes := max(o.TrafficBytes-p.previous.TrafficBytes, 0)
		p.recentBytes += earnedBytes
		p.credit += min(max(-p.credit, 0), float64(o.Now-p.previous.Now)/float64(deficitExpiry))
		p.credit = min(p.credit+float64(earnedBytes)/bytesPerCredit, maxCredit)
	}
	if o.ChangeIndex != p.previous.ChangeIndex {
		p.changedAt = o.Now
	}
	if o.UrgentIndex != p.previous.UrgentIndex {
		p.urgentAt = o.Now
	}
	if !p.isWaiting || o.CoveredIndex != p.previous.CoveredIndex {
		p.waitingSince = o.Now
	}
	p.previous, p.isStarted, p.isWaiting = o, true, o.UrgentIndex > o.CoveredIndex
	if !p.isWaiting {
		// This run only lets a recovery list the staged tiles as lost, so it leaves the debt to other changes.
		return o.ChangeIndex > o.CoveredIndex && p.recentBytes >= minStagedBytes && p.credit >= 0 && o.Now-p.changedAt >= QuietDelay
	}
	waited := o.Now - p.waitingSince
	// A run that its own traffic pays for does not wait for an earlier debt.
	isPaid := p.recentBytes >= bytesPerCredit || p.credit >= 1 && !p.hasLowTraffic()
	return waited >= BusyDelay && isPaid || o.Now-p.urgentAt >= QuietDelay && p.credit >= 1-maxDebt || waited >= MaxDelay ||
		o.VacatedIndex > o.CoveredIndex && waited >= o.FreeDelay || o.KeyLogSize >= dueKeyLogSize
}

// hasLowTraffic is false without any traffic, because the moves of compaction earn no credit of their own.
func (p *Pacer) hasLowTraffic() bool { return p.recentBytes > 0 && p.recentBytes < minPaidBytes }

// RecordRun charges a run that has been written. After low traffic it uses up all saved credit.
func (p *Pacer) RecordRun() {
	if p.hasLowTraffic() {
		p.credit = min(p.credit, 1)
	}
	p.credit, p.recentBytes = max(p.credit-1, -maxDebt), 0
}

// GetLag returns for how long an urgent change has been waiting, or the map if that is over QuietDelay.
func (p *Pacer) GetLag() (lag time.Duration) {
	if p.previous.MapLag > QuietDelay {
		lag = p.previous.MapLag
	}
	if p.isWaiting {
		lag = max(lag, p.previous.Now-p.waitingSince)
	}
	return lag
}

// CountRecords returns the number of records in all runs. m may be nil.
func (m *Manifest) CountRecords() (recordCount int64) {
	if m == nil {
		return 0
	}
	for _, run := range m.Runs {
		recordCount += run.RecordCount
	}
	return recordCount
}

// EstimateBaseSize returns the allowance from which a base of tileCount tiles replaces a chain of chainBytes: twice its
// share of the records, and at most two thirds.
func (m *Manifest) EstimateBaseSize(tileCount, chainBytes int64) int64 {
	share := float64(tileCount+m.OtherRecordCount) / float64(max(m.CountRecords(), 1))
	return int64(2 * min(share, 1.0/garbageFactor) * float64(chainBytes))
}

// IsBaseDue reports whether a new base should replace the chain of a shard of tileCount tiles.
func (m *Manifest) IsBaseDue(tileCount int64) bool {
	// Once all tiles of the base are gone, OtherRecordCount is outdated: it includes their segments.
	if tileCount == 0 && m.HasRuns() && m.Runs[0].RecordCount > m.OtherRecordCount {
		return true
	}
	return m.CountRecords() > garbageFactor*(tileCount+m.OtherRecordCount)+minGarbageCount || len(m.Runs) >= maxRunCount || tileCount+m.OtherRecordCount <= smallBaseCount
}

// IsBaseOverdue is IsBaseDue for a base that does not depend on the allowance. It bounds the space of the chain, and the size of
// each head. weight is the size of the shard's records, in entries.
func (m *Manifest) IsBaseOverdue(weight int64) bool {
	return m.CountRecords() > overdueGarbageFactor*(weight+m.OtherRecordCount+minGarbageCount) || len(m.Runs) >= overdueRunCount
}

// PlanMerge returns the runs that the next one keeps and those that it replaces, and its tier.
func (m *Manifest) PlanMerge() (kept, merged []Run, tier byte) {
	keptCount := len(m.Runs)
	for ; ; tier++ {
		first := keptCount
		for first > 0 && m.Runs[first-1].Tier == tier {
			first--
		}
		if keptCount-first < mergeCount-1 {
			return m.Runs[:keptCount], m.Runs[keptCount:], tier
		}
		keptCount = first
	}
}
