package jobs

import (
	"errors"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// A journal may lack the space for a usual stripe of each shard. Its shards then seal smaller chunks, which do not pay
// for segment.ChunkSyncCost. If the journal is full although none has enough for that, the chunks shrink until one has.
// If a shard's share of the journal is below even the smallest full stripe, it seals that share with padding.

const (
	// The smallest chunks are an eighth of these sizes.
	maxPressureChunkSize, minPressureChunkSize = 512 << 10, 128 << 10
	// An overloaded journal accepts writes again within minJournalFullTime.
	minJournalFullTime = time.Second
	// The chunks stay small for smallChunkTime after a refusal, so that not every seal follows one.
	smallChunkTime = time.Minute
	// The shares of a node's shards sum to a journalShareDivisor-th of its journal, which is below the level of pressure.
	journalShareDivisor = 4
)

// journalPressure chooses the smallest stripe under pressure. The runner's lock guards it.
type journalPressure struct {
	// fullSince is 0 unless the journal is full while the shard could seal.
	fullSince time.Duration
	// The chunk size is halved halvingCount times until resetAt.
	halvingCount int
	resetAt      time.Duration
	// shareBytes is the result of getJournalShare while halvingCount is above 0.
	shareBytes int
}

// observe takes replication.Status.Refusal. isIdle means that the shard could seal, and does not.
func (p *journalPressure) observe(refusal error, isIdle bool, now time.Duration) {
	switch {
	case !isIdle || !errors.Is(refusal, replication.ErrStagingFull):
		if p.fullSince = 0; now >= p.resetAt {
			p.halvingCount = 0
		}
	case p.fullSince == 0:
		p.fullSince = now
	case now-p.fullSince >= minJournalFullTime:
		if p.resetAt = now + smallChunkTime; maxPressureChunkSize>>p.halvingCount > minPressureChunkSize {
			p.halvingCount++
		}
	}
}

func (p *journalPressure) getLimits(limits stripeLimits) stripeLimits {
	limits.maxChunkSize = min(limits.maxChunkSize, maxPressureChunkSize>>p.halvingCount)
	return limits
}

// getMinBytes returns the least size of a seal.
func (p *journalPressure) getMinBytes(limits stripeLimits) int {
	minBytes := p.getLimits(limits).getMinBytes()
	if maxPressureChunkSize>>p.halvingCount > minPressureChunkSize {
		return minBytes
	}
	return min(minBytes, p.shareBytes)
}

// getJournalShare returns the bytes that each shard can stage if all do. It does not depend on the load.
func getJournalShare(clusterMap *clustermap.Map, journalCapacity int64) int {
	replicaCount := len(clusterMap.Shards) * clustermap.VoterCount / max(clustermap.CountMembers(clusterMap.Nodes), 1)
	return max(int(journalCapacity)/journalShareDivisor/max(replicaCount, 1), 1)
}
