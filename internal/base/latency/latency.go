// Package latency has the process's latency histograms, by operation and by stage, and the counters that explain them.
// No decision reads them, so the nodes of a simulation may share them.
package latency

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// bucketBounds is in seconds. It has the limits of the targets: 20 ms, 100 ms and 1.5 s.
var bucketBounds = []float64{0.0005, 0.001, 0.002, 0.003, 0.005, 0.007, 0.01, 0.015, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1.5, 5}

var (
	s3Requests    = newFamily("s3_request_seconds", "Time from reading an S3 request's header to its outcome.", "method")
	shardRequests = newFamily("shard_request_seconds", "Time that this node's shards take to answer a write. A batch counts once.", "method")
	writeStages   = newFamily("write_stage_seconds", "Time in one stage of a write.", "stage")
)

// The stages of a write at its leader, in order.
var (
	// Admission ends with the write's proposal.
	Admission = newHistogram(writeStages, "admission")
	// Commit ends once enough voters have stored the log entry.
	Commit = newHistogram(writeStages, "commit")
	// Apply ends once the log entry is in the index.
	Apply = newHistogram(writeStages, "apply")
)

// The parts of Commit.
var (
	// Follower is the time from sending a log entry to one follower's acknowledgement.
	Follower = newHistogram(writeStages, "follower")
	// JournalQueue is the longest wait of a frame's records, for the commit window and for earlier frames.
	JournalQueue = newHistogram(writeStages, "journal_queue")
	// JournalSync is the time in which a frame is written and synced.
	JournalSync = newHistogram(writeStages, "journal_sync")
)

// Histogram is safe for concurrent use, and never blocks.
type Histogram struct{ observer prometheus.Observer }

// Record adds one sample.
func (h Histogram) Record(duration time.Duration) { h.observer.Observe(duration.Seconds()) }

// GetS3Histogram returns the histogram of an HTTP method.
func GetS3Histogram(method string) Histogram { return newHistogram(s3Requests, method) }

// GetShardHistogram returns the histogram of a shard method.
func GetShardHistogram(method string) Histogram { return newHistogram(shardRequests, method) }

// ListCollectors returns all histograms, for a registry.
func ListCollectors() []prometheus.Collector {
	return append([]prometheus.Collector{s3Requests, shardRequests, writeStages}, listReadCollectors()...)
}

func newFamily(name, help, label string) *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{Namespace: "stripeseal", Name: name, Help: help, Buckets: bucketBounds}, []string{label})
}

func newHistogram(family *prometheus.HistogramVec, labelValue string) Histogram {
	return Histogram{family.WithLabelValues(labelValue)}
}
