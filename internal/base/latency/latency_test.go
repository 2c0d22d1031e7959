package latency

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// The alerts select these buckets by their bounds.
func TestSampleIsCountedAgainstTheTargets(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(ListCollectors()[0])
	GetS3Histogram("PUT").Record(21 * time.Millisecond)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	if name := families[0].GetName(); name != "stripeseal_s3_request_seconds" {
		t.Fatalf("first family is %q, expected the S3 requests", name)
	}
	counts := map[float64]uint64{}
	for _, bucket := range families[0].GetMetric()[0].GetHistogram().GetBucket() {
		counts[bucket.GetUpperBound()] = bucket.GetCumulativeCount()
	}
	for bound, isCounted := range map[float64]bool{0.02: false, 0.1: true, 1.5: true} {
		if count, exists := counts[bound]; !exists || (count > 0) != isCounted {
			t.Errorf("bucket %v s exists: %v, count %d; expected it to count a sample of 21 ms: %v", bound, exists, count, isCounted)
		}
	}
}
