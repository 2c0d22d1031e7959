package latency

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	snapshotInterval = 15 * time.Second
	// A Summary covers between snapshotCount-1 and snapshotCount intervals.
	snapshotCount = 5
)

// Limit is the bound of the histogram's bucket that has a percentile, in seconds. It is 0 without a sample, and
// overflowLimit above the last bucket.
type Limit float64

const overflowLimit = 10

func (l Limit) String() string {
	switch l {
	case 0:
		return "-"
	case overflowLimit:
		return fmt.Sprintf(">%g s", bucketBounds[len(bucketBounds)-1])
	}
	return fmt.Sprintf("%g ms", 1000*float64(l))
}

// Summary is the 99th percentiles of about the last minute.
type Summary struct {
	// Get and Put are those of the node's gateway, and Commit that of the log entries of the shards that it leads.
	Get    Limit `json:"get_p99_seconds,omitempty"`
	Put    Limit `json:"put_p99_seconds,omitempty"`
	Commit Limit `json:"commit_p99_seconds,omitempty"`
}

// snapshot has the cumulative count of each bucket, and then the total, for the fields of a Summary.
type snapshot [3][]uint64

func takeSnapshot() (taken snapshot) {
	for index, source := range [...]Histogram{GetS3Histogram(http.MethodGet), GetS3Histogram(http.MethodPut), Commit} {
		var metric dto.Metric
		_ = source.observer.(prometheus.Metric).Write(&metric) // A histogram never fails.
		for _, bucket := range metric.GetHistogram().GetBucket() {
			taken[index] = append(taken[index], bucket.GetCumulativeCount())
		}
		taken[index] = append(taken[index], metric.GetHistogram().GetSampleCount())
	}
	return taken
}

// findLimit returns the 99th percentile of the samples between two readings of a histogram.
func findLimit(earlier, later []uint64) Limit {
	total := later[len(bucketBounds)] - earlier[len(bucketBounds)]
	if total == 0 {
		return 0
	}
	for index, bound := range bucketBounds {
		if 100*(later[index]-earlier[index]) >= 99*total {
			return Limit(bound)
		}
	}
	return overflowLimit
}

// Window summarizes the process's recent latencies. It is safe for concurrent use.
type Window struct {
	mutex     sync.Mutex
	snapshots []snapshot
}

// StartWindow returns a Window that runs until the process ends.
func StartWindow() *Window {
	window := &Window{snapshots: []snapshot{takeSnapshot()}}
	go func() {
		for range time.Tick(snapshotInterval) {
			window.advance()
		}
	}()
	return window
}

func (w *Window) advance() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.snapshots = append(w.snapshots[max(len(w.snapshots)+1-snapshotCount, 0):], takeSnapshot())
}

// Summarize includes the samples up to now.
func (w *Window) Summarize() Summary {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	earlier, later := w.snapshots[0], takeSnapshot()
	return Summary{Get: findLimit(earlier[0], later[0]), Put: findLimit(earlier[1], later[1]), Commit: findLimit(earlier[2], later[2])}
}
