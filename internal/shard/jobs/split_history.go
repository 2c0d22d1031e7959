package jobs

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/writehistory"
)

// historySliceBytes is the size from which an InheritHistoryOperation takes no further record.
const historySliceBytes = 256 << 10

// copyHistory sends the child the part of the write history that it lacks. isFinal is as in writehistory.History.Export.
func (s *childCopy) copyHistory(isFinal bool) error {
	if !s.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		return nil
	}
	if s.historyCursor == nil {
		s.historyCursor = writehistory.ExportCursor{}
	}
	records := s.state.GetHistory().Export(s.historyCursor, s.state.GetRangeState().Depth, isFinal)
	for len(records) > 0 {
		count := 0
		for size := 0; count < len(records) && size < historySliceBytes; count++ {
			size += records[count].GetSize()
		}
		inherited := &state.InheritHistoryOperation{Attempt: s.parent.attempt, Records: records[:count]}
		if err := sendAttribution(s.term, s.childID, inherited); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}
