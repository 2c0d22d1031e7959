package chunkstore

// minFillChange is the change of Status.FillPercent that calls Config.OnFillChange. It exceeds 1, so that
// writes and frees around one percentage cause no calls.
const minFillChange = 3

// reportFillChange is called after a write or a free.
func (s *Store) reportFillChange() {
	if s.config.OnFillChange == nil {
		return
	}
	current, reported := int64(s.GetStatus().FillPercent), s.reportedFillPercent.Load()
	if max(current-reported, reported-current) >= minFillChange && s.reportedFillPercent.CompareAndSwap(reported, current) {
		s.config.OnFillChange()
	}
}
