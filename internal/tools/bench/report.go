package bench

import "stripeseal/internal/monitoring/status"

// Report is the output of `stripeseal bench --json`. Latencies are in milliseconds and CPU times
// for one tile in microseconds. A ratio without a denominator is 0.
type Report struct {
	FormatVersion int `json:"format_version"`
	// Config has the seed and the rate that were used.
	Config       Config       `json:"config"`
	Preload      *PhaseReport `json:"preload,omitempty"`
	Run          *PhaseReport `json:"run,omitempty"`
	Verification *PhaseReport `json:"verification,omitempty"`
	// GeneratorCPUPerTile includes the client library.
	GeneratorCPUPerTile float64        `json:"generator_cpu_us_per_tile"`
	Cluster             *ClusterReport `json:"cluster,omitempty"`
	// Turnovers has the fill at index 0.
	Turnovers        []TurnoverReport `json:"turnovers,omitempty"`
	Reclaim          *ReclaimReport   `json:"reclaim,omitempty"`
	WrongAnswerCount int64            `json:"wrong_answer_count"`
	// WrongAnswers describes the first few.
	WrongAnswers []string `json:"wrong_answers,omitempty"`
}

// PhaseReport sums the operations of one phase. Counts are of tiles.
type PhaseReport struct {
	Seconds   float64 `json:"seconds"`
	TileCount int64   `json:"tiles"`
	// TilesPerSecond excludes waves. It and TileCount exclude read-backs.
	TilesPerSecond float64 `json:"tiles_per_second"`
	RefusalCount   int64   `json:"refused"`
	ErrorCount     int64   `json:"errors"`
	DroppedCount   int64   `json:"dropped"`
	// WorstWindowWriteP99 is the greater WorstWindowP99 of puts and deletes.
	WorstWindowWriteP99 float64                    `json:"worst_window_write_p99_ms"`
	LongestStall        float64                    `json:"longest_stall_ms"`
	Operations          map[string]OperationReport `json:"operations"`
}

// OperationReport describes one operation. Latencies are of whole requests, and counts are of tiles.
type OperationReport struct {
	RequestCount int64 `json:"requests"`
	// TileCount is the successful tile operations, including reads that found no tile.
	TileCount      int64   `json:"tiles"`
	ByteCount      int64   `json:"bytes"`
	TilesPerSecond float64 `json:"tiles_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	RefusalCount   int64   `json:"refused"`
	ErrorCount     int64   `json:"errors"`
	// ConnectionErrorCount is the part of ErrorCount for which an S3 endpoint gave no response.
	ConnectionErrorCount int64 `json:"connection_errors"`
	// DroppedCount was not sent because of the in-flight limit.
	DroppedCount int64 `json:"dropped"`
	// SkippedCount was not sent because no tile qualified.
	SkippedCount int64  `json:"skipped"`
	FirstError   string `json:"first_error,omitempty"`

	P50  float64 `json:"p50_ms"`
	P90  float64 `json:"p90_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	// WorstWindowP99 is the greatest p99 of any 5 consecutive seconds.
	WorstWindowP99 float64 `json:"worst_window_p99_ms"`
	// LongestStall is the greatest latency, failed requests included.
	LongestStall float64 `json:"longest_stall_ms"`
	// StartDelayP99 is the generator's own lag behind the intended start. Latencies include it.
	StartDelayP99 float64  `json:"start_delay_p99_ms"`
	Timeline      []Second `json:"timeline"`
}

// Second is the requests that completed in one second of a phase.
type Second struct {
	TileCount    int64   `json:"tiles"`
	FailureCount int64   `json:"failures"`
	P99          float64 `json:"p99_ms"`
	// WindowP99 is of the 5 seconds that end with this one. It is 0 in the first four.
	WindowP99 float64 `json:"window_p99_ms"`
}

// ClusterReport is the change of a cluster's counters in an interval, and its space at the end.
type ClusterReport struct {
	NodeCount  int `json:"nodes"`
	ShardCount int `json:"shards"`
	ChunkSize  int `json:"chunk_size"`

	WrittenBytes int64 `json:"written_bytes"`
	SealedBytes  int64 `json:"sealed_bytes"`
	// LogicalBytes is WrittenBytes minus the growth of staging. Each amplification divides by it,
	// and excludes repair.
	LogicalBytes          int64               `json:"logical_bytes"`
	CapacityBytesWritten  status.BytesByCause `json:"capacity_bytes_written"`
	CapacityBytesRead     status.BytesByCause `json:"capacity_bytes_read"`
	SSDBytesWritten       status.BytesByCause `json:"ssd_bytes_written"`
	CapacityAmplification float64             `json:"capacity_amplification"`
	SSDAmplification      float64             `json:"ssd_amplification"`
	TotalAmplification    float64             `json:"total_amplification"`
	CapacityPerSealedByte float64             `json:"capacity_per_sealed_byte"`
	SSDPerWrittenByte     float64             `json:"ssd_per_written_byte"`
	// ReadAmplification is CapacityBytesRead, of all causes, for each byte served.
	ReadAmplification float64 `json:"read_amplification"`

	// These are the kernel's counts for the node processes of a local cluster.
	KernelBytesWritten  int64   `json:"kernel_bytes_written,omitempty"`
	KernelAmplification float64 `json:"kernel_amplification,omitempty"`
	CPUSeconds          float64 `json:"cpu_seconds,omitempty"`
	CPUPerTile          float64 `json:"cpu_us_per_tile,omitempty"`

	Space Space `json:"space"`
	// Warnings says which counts are incomplete.
	Warnings []string `json:"warnings,omitempty"`
}

// Space is a whole cluster's use of space at one time.
type Space struct {
	LiveBytes   int64 `json:"live_bytes"`
	StagedBytes int64 `json:"staged_bytes"`
	DeadBytes   int64 `json:"dead_bytes"`
	// DeadShare is the dead part of the tile bytes in segments.
	DeadShare    float64 `json:"dead_share"`
	StoredBytes  int64   `json:"stored_bytes"`
	PaddingBytes int64   `json:"padding_bytes"`
	// AllocatedBytes is the allocated size of a local cluster's capacity files.
	AllocatedBytes int64 `json:"allocated_bytes,omitempty"`
}

// TurnoverReport describes one turnover. Cumulative starts before the fill.
type TurnoverReport struct {
	PutCount    int64          `json:"puts"`
	DeleteCount int64          `json:"deletes"`
	Turnover    *ClusterReport `json:"turnover,omitempty"`
	Cumulative  *ClusterReport `json:"cumulative,omitempty"`
}

// ReclaimReport describes the return of space after a wave.
type ReclaimReport struct {
	IsReclaimed bool `json:"is_reclaimed"`
	// Seconds is the time from the end of the wave to the last sample.
	Seconds    float64 `json:"seconds"`
	BeforeWave Space   `json:"before_wave"`
	// Timeline has about one sample for each second after the wave.
	Timeline []Space `json:"timeline"`
}
