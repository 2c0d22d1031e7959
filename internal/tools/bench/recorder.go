package bench

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The operations of a report, in its order.
const (
	operationPut          = "put"
	operationGet          = "get"
	operationViewport     = "viewport"
	operationScan         = "scan"
	operationList         = "list"
	operationDelete       = "delete"
	operationPrefixDelete = "prefix_delete"
	operationWaveDelete   = "wave_delete"
	operationReadBack     = "read_back"
)

var operationNames = []string{
	operationPut, operationGet, operationViewport, operationScan, operationSample, operationBulkScan, operationList,
	operationDelete, operationPrefixDelete, operationWaveDelete, operationReadBack,
}

const (
	windowSeconds   = 5
	maxMicroseconds = int64(time.Hour / time.Microsecond)
)

// recorder collects the requests of one phase of a run.
type recorder struct {
	start time.Time
	// end, if set, is when the load ended, before the wait for a wave or for reclaim.
	end        time.Time
	operations map[string]*operationRecorder
}

func newRecorder() *recorder {
	phase := &recorder{operations: map[string]*operationRecorder{}}
	for _, name := range operationNames {
		phase.operations[name] = &operationRecorder{
			phase:     phase,
			latencies: hdrhistogram.New(1, maxMicroseconds, 3),
			delays:    hdrhistogram.New(1, maxMicroseconds, 2),
			window:    hdrhistogram.NewWindowed(windowSeconds, 1, maxMicroseconds, 2),
		}
	}
	phase.start = time.Now()
	return phase
}

func (r *recorder) getOperation(name string) *operationRecorder { return r.operations[name] }

func (r *recorder) countTiles(name string) int64 {
	operation := r.operations[name]
	operation.mutex.Lock()
	defer operation.mutex.Unlock()
	return operation.report.TileCount
}

// buildReport ends the phase. No request may be in flight.
func (r *recorder) buildReport() *PhaseReport {
	report := &PhaseReport{Seconds: cmp.Or(r.end, time.Now()).Sub(r.start).Seconds(), Operations: map[string]OperationReport{}}
	for name, recorded := range r.operations {
		operation := recorded.buildReport(report.Seconds)
		if operation.RequestCount+operation.DroppedCount+operation.SkippedCount == 0 {
			continue
		}
		report.Operations[name] = operation
		report.RefusalCount += operation.RefusalCount
		report.ErrorCount += operation.ErrorCount
		report.DroppedCount += operation.DroppedCount
		report.LongestStall = max(report.LongestStall, operation.LongestStall)
		if name == operationPut || name == operationDelete {
			report.WorstWindowWriteP99 = max(report.WorstWindowWriteP99, operation.WorstWindowP99)
		}
		if name != operationReadBack {
			report.TileCount += operation.TileCount
		}
	}
	report.TilesPerSecond = float64(report.TileCount-report.Operations[operationWaveDelete].TileCount) / report.Seconds
	return report
}

// operationRecorder collects the requests of one operation. Percentiles cover the requests that
// succeeded for every tile, so fast refusals cannot lower them.
type operationRecorder struct {
	phase        *recorder
	droppedCount atomic.Int64
	skippedCount atomic.Int64

	mutex     sync.Mutex
	report    OperationReport
	latencies *hdrhistogram.Histogram
	delays    *hdrhistogram.Histogram
	// window has one histogram for each of the last seconds, by completion time.
	window        *hdrhistogram.WindowedHistogram
	currentSecond Second
}

func (o *operationRecorder) record(result outcome, intendedStart, start time.Time) {
	end := time.Now()
	latency := min(end.Sub(intendedStart).Microseconds(), maxMicroseconds)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.report.Timeline) < int(end.Sub(o.phase.start)/time.Second) {
		o.closeSecond(len(o.report.Timeline)+1 >= windowSeconds)
	}
	o.report.RequestCount++
	o.report.TileCount += int64(result.successCount)
	o.report.ByteCount += result.byteCount
	o.report.RefusalCount += int64(result.refusalCount)
	o.report.ErrorCount += int64(result.errorCount)
	o.report.ConnectionErrorCount += int64(result.connectionErrorCount)
	o.report.LongestStall = max(o.report.LongestStall, toMilliseconds(latency))
	o.currentSecond.TileCount += int64(result.successCount)
	o.currentSecond.FailureCount += int64(result.refusalCount + result.errorCount)
	// RecordValue fails only above maxMicroseconds.
	_ = o.delays.RecordValue(min(start.Sub(intendedStart).Microseconds(), latency))
	if result.firstError == nil {
		_ = o.latencies.RecordValue(latency)
		_ = o.window.Current.RecordValue(latency)
	} else if o.report.FirstError == "" || result.errorCount > 0 && o.report.ErrorCount == int64(result.errorCount) {
		o.report.FirstError = result.firstError.Error() // The first error replaces a refusal.
	}
}

func (o *operationRecorder) closeSecond(isWindowEnd bool) {
	if isWindowEnd {
		o.currentSecond.WindowP99 = getPercentile(o.window.Merge(), 99)
		o.report.WorstWindowP99 = max(o.report.WorstWindowP99, o.currentSecond.WindowP99)
	}
	o.currentSecond.P99 = getPercentile(o.window.Current, 99)
	o.report.Timeline = append(o.report.Timeline, o.currentSecond)
	o.currentSecond = Second{}
	o.window.Rotate()
}

func (o *operationRecorder) buildReport(seconds float64) OperationReport {
	o.closeSecond(true)
	report := o.report
	report.DroppedCount, report.SkippedCount = o.droppedCount.Load(), o.skippedCount.Load()
	report.TilesPerSecond, report.BytesPerSecond = float64(report.TileCount)/seconds, float64(report.ByteCount)/seconds
	report.P50, report.P90 = getPercentile(o.latencies, 50), getPercentile(o.latencies, 90)
	report.P99, report.P999 = getPercentile(o.latencies, 99), getPercentile(o.latencies, 99.9)
	report.StartDelayP99 = getPercentile(o.delays, 99)
	return report
}

func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	return toMilliseconds(histogram.ValueAtPercentile(percentile))
}

func toMilliseconds(microseconds int64) float64 { return float64(microseconds) / 1000 }
