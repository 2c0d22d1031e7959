package jobs

import "slices"

// Audit records outlive the tiles that arrive with them. In a shared segment they would keep the space of deleted
// tiles until the write budget pays for moving them, so they get stripes of their own.

// auditSealStripeCount largest stripes of other tiles pay for one stripe of audit records below the minimum size.
const auditSealStripeCount = 8

func isAuditBatch(member *liveTile) bool { return member.key.IsInAuditLog() }

// packAuditSeparately is packOlderSlides without a stripe that has both audit records and other tiles. It returns
// no stripe if tiles has no audit record, or if neither kind fills one.
func (s *Sealer) packAuditSeparately(tiles []*liveTile, limits stripeLimits, isEnough func(restBytes, restCount int) bool) [][]*liveTile {
	if !slices.ContainsFunc(tiles, isAuditBatch) {
		return nil
	}
	batches := slices.DeleteFunc(slices.Clone(tiles), func(member *liveTile) bool { return !isAuditBatch(member) })
	stripes, rest := packStripes(batches, limits, func(int, int) bool { return false })

	s.runner.lock()
	sealedBytes := s.state.GetTotals().LogicalSealed
	if len(stripes) == 0 && sealedBytes >= s.sealedBytesAtAuditSeal+int64(auditSealStripeCount*limits.getCapacity()) {
		stripes, rest = packRest(stripes, rest, limits)
	}
	if len(stripes) > 0 {
		s.sealedBytesAtAuditSeal = sealedBytes
	}
	s.runner.unlock()

	auditBytes := sumSizes(rest)
	return append(stripes, packOlderSlides(slices.DeleteFunc(slices.Clone(tiles), isAuditBatch), limits, func(restBytes, restCount int) bool {
		return isEnough(restBytes+auditBytes, restCount+len(rest))
	})...)
}
