package sequencer

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// EnforceLegalHolds makes holds those that accepted writes must agree with, unless later ones are. It returns the latest.
func (p *Sequencer) EnforceLegalHolds(holds *clustermap.LegalHolds) *clustermap.LegalHolds {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if holds.GetVersion() > p.legalHolds.GetVersion() {
		p.legalHolds = holds
	}
	return p.legalHolds
}

// GetLegalHolds returns the latest result of EnforceLegalHolds.
func (p *Sequencer) GetLegalHolds() *clustermap.LegalHolds { return p.EnforceLegalHolds(nil) }

// AgreesWith reports whether holds has the same of the write's keys, and the same deletion policy, as those that it was
// checked against. A change of other holds thus repeats no seal.
func (g *WritePrecondition) AgreesWith(holds *clustermap.LegalHolds) bool {
	return g.LegalHolds == holds || len(g.DeletedBlocks) == 0 && !slices.ContainsFunc(g.Keys, func(routingKey tile.RoutingKey) bool {
		bucket, key := routingKey.Split()
		return (g.LegalHolds.Find(bucket, key) == nil) != (holds.Find(bucket, key) == nil) || g.LegalHolds.GetPolicy(bucket) != holds.GetPolicy(bucket)
	})
}
