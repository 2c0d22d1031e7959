package transfer

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
)

func TestTileWithoutAnMD5IsRepairedOnlyWithItsSize(t *testing.T) {
	now := time.Unix(1e9, 0)
	lost := &client.Info{Size: 10, MD5: tile.LostMD5, ModifiedAt: now.Add(-time.Minute)}
	for size, expected := range map[int]copyDecision{10: decisionCopy, 11: decisionNewer} {
		planned := objectCopy{listed: s3client.Entry{Size: size, ETag: "etag", ModifiedAt: now.Add(-time.Hour)}}
		if decision := (copyPolicy{}).decideCopy(planned, lost, now); decision != expected {
			t.Errorf("the decision for an older object of %d bytes is %d, expected %d", size, decision, expected)
		}
	}
}

func TestOnlyAPastVersionIsKeptAsNewer(t *testing.T) {
	now := time.Unix(1e9, 0)
	for offset, expected := range map[time.Duration]bool{-time.Minute: true, time.Minute: false} {
		if isKept := isKeptAsNewer(newNewerError(s3client.Entry{ModifiedAt: now.Add(offset)}, now)); isKept != expected {
			t.Errorf("a version that is dated %v from now is given up: %v, expected %v", offset, isKept, expected)
		}
	}
}
