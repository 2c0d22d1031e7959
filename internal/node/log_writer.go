package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogRecordCount = 4096
	logFlushTimeout         = time.Second
)

// logWriter queues log records for its output, so that a reader that stalls blocks no task of the
// node. It drops the records that exceed the queue, and logs their number.
type logWriter struct {
	records chan []byte
	// pendingCount includes the record that is being written.
	pendingCount, droppedCount atomic.Int64
}

func startLogWriter(output io.Writer) *logWriter {
	writer := &logWriter{records: make(chan []byte, maxQueuedLogRecordCount)}
	go writer.writeRecords(output)
	return writer
}

// Write takes one record, and never blocks.
func (w *logWriter) Write(record []byte) (int, error) {
	w.pendingCount.Add(1)
	select {
	case w.records <- bytes.Clone(record):
	default:
		w.droppedCount.Add(1)
		w.pendingCount.Add(-1)
	}
	return len(record), nil
}

func (w *logWriter) writeRecords(output io.Writer) {
	logger := slog.New(slog.NewTextHandler(output, nil))
	for record := range w.records {
		_, _ = output.Write(record) // No other output could take the error.
		if droppedCount := w.droppedCount.Swap(0); droppedCount > 0 {
			logger.Warn("dropped log records, because standard error was blocked", "count", droppedCount)
		}
		w.pendingCount.Add(-1)
	}
}

// flushRecords returns once the queue is empty, or after logFlushTimeout.
func (w *logWriter) flushRecords() {
	for deadline := time.Now().Add(logFlushTimeout); w.pendingCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
