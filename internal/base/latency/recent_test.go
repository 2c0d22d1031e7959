package latency

import (
	"net/http"
	"testing"
	"time"
)

func TestWindowSummarizesOnlyRecentSamples(t *testing.T) {
	window := &Window{snapshots: []snapshot{takeSnapshot()}}
	for range 99 {
		GetS3Histogram(http.MethodGet).Record(1500 * time.Microsecond)
	}
	GetS3Histogram(http.MethodGet).Record(time.Second)
	Commit.Record(time.Minute)
	for range snapshotCount {
		if summary := window.Summarize(); summary.Get.String() != "2 ms" || summary.Put.String() != "-" || summary.Commit.String() != ">5 s" {
			t.Fatalf("the summary is %+v, expected 2 ms, none and over 5 s", summary)
		}
		window.advance()
	}
	if summary := window.Summarize(); summary != (Summary{}) {
		t.Errorf("after its window, the summary is %+v, expected none", summary)
	}
}
