package latency

import "github.com/prometheus/client_golang/prometheus"

var (
	readStages = newFamily("read_stage_seconds", "Time in one stage of a read at its shard's leader.", "stage")
	diskWaits  = newFamily("disk_queue_seconds", "Time that an I/O waits for its capacity disk.", "class")
	diskIOs    = newFamily("disk_io_seconds", "Time for which an I/O occupies its capacity disk.", "class")

	diskSeeks  = newCounterFamily("disk_seeks_total", "I/Os of capacity disks that did not start at the end of the previous one.", "class")
	chunkReads = newCounterFamily("chunk_reads_total", "Chunk reads that this node has sent.", "cause")
	chunkBytes = newCounterFamily("chunk_read_bytes_total", "Bytes that those chunk reads have requested.", "cause")
	hedges     = newCounterFamily("read_hedges_total", "Ranges for which this node has read other chunks of the stripe.", "cause")
	decodes    = newCounterFamily("read_decodes_total", "Ranges that this node has decoded from other chunks of the stripe.", "cause")
)

// The stages of a read at its leader. ReadConfirmation is concurrent with the others. A read that needs no I/O has
// only it and ReadTotal.
var (
	// ReadAdmission is the time from the request's arrival to the start of its task.
	ReadAdmission    = newHistogram(readStages, "admission")
	ReadLookup       = newHistogram(readStages, "lookup")
	ReadConfirmation = newHistogram(readStages, "confirmation")
	// ReadContent is the wait for the contents that are not in memory.
	ReadContent = newHistogram(readStages, "content")
	ReadTotal   = newHistogram(readStages, "total")
)

// The parts of ReadContent.
var (
	// ReadGather has one sample for each group of misses.
	ReadGather = newHistogram(readStages, "gather")
	// ReadChunk and ReadBulkChunk are the round trips of successful chunk reads.
	ReadChunk     = newHistogram(readStages, "chunk")
	ReadBulkChunk = newHistogram(readStages, "bulk_chunk")
	// ReadDecode is the time from the decision to read other chunks to the result.
	ReadDecode = newHistogram(readStages, "decode")
)

// DiskMetrics describes one class of the disk scheduler, on all capacity disks.
type DiskMetrics struct {
	Wait, Service Histogram
	Seeks         prometheus.Counter
}

// GetDiskMetrics returns the metrics of class.
func GetDiskMetrics(class string) DiskMetrics {
	return DiskMetrics{newHistogram(diskWaits, class), newHistogram(diskIOs, class), diskSeeks.WithLabelValues(class)}
}

// CountChunkRead counts one chunk read of length bytes.
func CountChunkRead(cause string, length int) {
	chunkReads.WithLabelValues(cause).Inc()
	chunkBytes.WithLabelValues(cause).Add(float64(length))
}

// CountHedge counts one range for which other chunks are read.
func CountHedge(cause string) { hedges.WithLabelValues(cause).Inc() }

// CountDecode counts one decoded range.
func CountDecode(cause string) { decodes.WithLabelValues(cause).Inc() }

func listReadCollectors() []prometheus.Collector {
	return []prometheus.Collector{readStages, diskWaits, diskIOs, diskSeeks, chunkReads, chunkBytes, hedges, decodes}
}

func newCounterFamily(name, help, label string) *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: "stripeseal", Name: name, Help: help}, []string{label})
}
