package auditlog

import (
	"context"
	"errors"
	"io/fs"
	"math"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

// The stop file tells a start whether the last run has lost records. It is a version byte, whether the
// node has stopped in order, and the key and the data of each batch that it could not store.
const (
	stopFileName    = "audit-stop"
	stopFileVersion = 1
)

var gapEvent = audit.Event{Caller: audit.Caller{Protocol: audit.ProtocolNode}, Action: audit.ActionGap, Outcome: audit.OutcomeUnknown}

// AddGap records that the last records of a node may be missing.
func AddGap(recorder *audit.Recorder, node clustermap.NodeID, reason string) {
	recorder.AddAct(gapEvent, map[string]any{"node": node, "reason": reason})
}

func encodeStopFile(hasStopped bool, batches []*queuedBatch) []byte {
	content := wire.AppendBool([]byte{stopFileVersion}, hasStopped)
	for _, batch := range batches {
		content = wire.AppendBytes(wire.AppendBytes(content, batch.key), batch.data)
	}
	return content
}

// readStopFile takes a damaged file for a crash, and a missing one for the first start.
func (w *Writer) readStopFile() (hasStopped bool, batches []*queuedBatch) {
	content, err := w.SSD.ReadFile(stopFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	reader := wire.NewReader(content)
	if err != nil || reader.Byte() != stopFileVersion {
		return false, nil
	}
	hasStopped = reader.Bool()
	for reader.Len() > 0 {
		batches = append(batches, &queuedBatch{key: reader.Text(), data: reader.Bytes()})
	}
	if reader.Err() != nil {
		return false, nil
	}
	return hasStopped, batches
}

// resumeFromStopFile queues the batches of the last run. They stay in the file until they are stored.
func (w *Writer) resumeFromStopFile() {
	hasStopped, batches := w.readStopFile()
	w.mutex.Lock()
	for _, batch := range batches {
		w.enqueue(batch)
	}
	w.mutex.Unlock()
	w.markRunning(batches)
	w.isStarted.Set()
	if !hasStopped {
		AddGap(w.Recorder, w.NodeID, "the node has started after a crash")
	}
	if len(batches) > 0 {
		batches[len(batches)-1].stored.Wait(context.Background(), w.Scheduler, sched.Forever)
		w.markRunning(nil)
	}
	w.isResumed.Set()
}

func (w *Writer) markRunning(batches []*queuedBatch) {
	w.fileLock.Acquire(context.Background(), 1, sched.Forever)
	defer w.fileLock.Release(1)
	if w.isStopped {
		return
	}
	if err := w.SSD.WriteFile(stopFileName, encodeStopFile(false, batches)); err != nil {
		w.Logger.Warn("cannot write the audit log's stop file, so a crash may leave no gap record", "error", err)
	}
}

// Stop saves the records that are not stored to the SSD, for the next start. Each later record is saved
// before its request is answered.
func (w *Writer) Stop() error {
	if !w.isStarted.IsSet() {
		return nil
	}
	w.Recorder.SetWriteThrough(func() {
		if err := w.saveRecords(); err != nil {
			w.Logger.Warn("cannot save an audit record", "error", err)
		}
	})
	return w.saveRecords()
}

func (w *Writer) saveRecords() error {
	w.cutRecords(math.MaxInt, kindActs, kindAccesses)
	w.fileLock.Acquire(context.Background(), 1, sched.Forever)
	defer w.fileLock.Release(1)
	w.isStopped = true
	return w.SSD.WriteFile(stopFileName, encodeStopFile(true, w.listQueue()))
}
