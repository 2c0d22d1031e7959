package audit

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestOnlyUnfundedWritesAreSummarized(t *testing.T) {
	const tileCount, tileSize, series = 5000, 200, "studies/1/series/2/"
	recorder, _ := newTestRecorder(&manualClock{})
	addWrite := func(accessKey, slide string, size int) {
		event := newRead(accessKey, slide)
		event.Action, event.ContentSize = ActionWrite, size
		recorder.Add(event, 1)
	}
	for index := range tileCount {
		addWrite("job", fmt.Sprintf("%s%x/", series, sha256.Sum256(fmt.Append(nil, index))), tileSize)
	}
	addWrite("job", "ordinary/", 6000)
	addWrite("viewer", "tiny/", tileSize)
	records, size := decodeCut(t, recorder.CutAccesses())
	counts, totalCount := map[string]int64{}, int64(0)
	for _, record := range records {
		counts[record.Slide], totalCount = record.Count, totalCount+record.Count
		if record.IsSummary != (record.Slide == series) {
			t.Errorf("the record of %q has IsSummary %v", record.Slide, record.IsSummary)
		}
	}
	if totalCount != tileCount+2 || counts["ordinary/"] != 1 || counts["tiny/"] != 1 {
		t.Errorf("%d writes are counted, %d of the ordinary tile and %d of the other credential", totalCount, counts["ordinary/"], counts["tiny/"])
	}
	if limit := maxWriteCredit + tileCount*tileSize/contentBytesPerCredit; size > limit {
		t.Errorf("the records take %d bytes, expected at most %d", size, limit)
	}
}
