package auditlog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxQueueSize bounds the batches that are not stored yet. Beyond it, records stay in the Recorder,
	// which counts every event within its budgets.
	maxQueueSize = 16 << 20
	// queueEntryOverhead is the memory of a batch besides its data.
	queueEntryOverhead = 512
	// batchSizeDivisor leaves space in a tile for one large record, and for the digests that a purge adds.
	batchSizeDivisor = 16
	retryInterval    = time.Second
)

// ErrNotStored is the error of Flush.
var ErrNotStored = errors.New("the node's latest audit records are not stored yet")

// WriterConfig is the dependencies of a Writer.
type WriterConfig struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	NodeID    clustermap.NodeID
	clustermap.Source
	Recorder *audit.Recorder
	// Client has the permissions of a node.
	Client    *client.Client
	Transport rpc.Transport
	SSD       device.Disk
	// GetTime returns the cluster time.
	GetTime func() time.Time
	// IsTileLost is described at object.Store.
	IsTileLost func(ctx context.Context, bucket, key string) (bool, error)
}

// Writer stores the records of one node. It implements audit.Sink.
type Writer struct {
	WriterConfig
	queueChanged sched.Signal
	// fileLock orders the writes of the stop file, and guards isStopped.
	fileLock  *sched.Semaphore
	isStopped bool
	// isStarted is set once the stop file has been read, and isResumed once it has no batch.
	isStarted, isResumed sched.Event

	mutex sync.Mutex
	// queue is the batches that are not stored, oldest first.
	queue     []*queuedBatch
	queueSize int
	// failure is the error of the last attempt to store batches, or nil.
	failure       error
	flushedPurges []protocol.RequestID
	// historySearch is the last one, or nil.
	historySearch *historySearch
}

type queuedBatch struct {
	key    string
	data   []byte
	stored sched.Event
}

// NewWriter returns a Writer that starts no task.
func NewWriter(config WriterConfig) *Writer {
	return &Writer{WriterConfig: config, queueChanged: config.Scheduler.NewSignal(), fileLock: sched.NewSemaphore(config.Scheduler, 1)}
}

// Start makes the Recorder record, and stores its records.
func (w *Writer) Start() {
	w.Recorder.Attach(w)
	w.Scheduler.Go(w.runCuts)
	w.Scheduler.Go(w.runPuts)
	w.Scheduler.Go(w.resumeFromStopFile)
}

// runCuts starts at a random phase, so that the puts of nodes that start together are spread.
func (w *Writer) runCuts() {
	pause := time.Duration(w.Scheduler.Random() % uint64(audit.GetInterval(w.GetMap())))
	for ; ; pause = audit.GetInterval(w.GetMap()) {
		sched.Sleep(w.Scheduler, pause)
		w.cutRecords(maxQueueSize, kindActs, kindAccesses)
	}
}

// cutRecords moves records to the queue if that is below sizeLimit. It returns the last batch of the queue, or nil.
func (w *Writer) cutRecords(sizeLimit int, kinds ...batchKind) (last *queuedBatch, isCut bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queueSize >= sizeLimit {
		return nil, false
	}
	for _, kind := range kinds {
		cut := w.Recorder.CutAccesses
		if kind == kindActs {
			cut = w.Recorder.CutActs
		}
		records := cut()
		now, wallTime := w.Scheduler.Now(), w.GetTime()
		for _, batch := range records.Encode(w.NodeID, now, wallTime, w.Client.GetMaxTileSize()/batchSizeDivisor) {
			if w.GetMap().HasLevel(clustermap.Level3) {
				batch.Data = audit.CompressBatch(batch.Data)
			}
			w.enqueue(&queuedBatch{key: formatKey(wallTime, batch.FirstAt, kind, w.NodeID, w.Scheduler.Random()), data: batch.Data})
		}
	}
	if len(w.queue) == 0 {
		return nil, true
	}
	return w.queue[len(w.queue)-1], true
}

// enqueue needs the mutex.
func (w *Writer) enqueue(batch *queuedBatch) {
	w.queue = append(w.queue, batch)
	w.queueSize += len(batch.data) + queueEntryOverhead
	w.queueChanged.Notify()
}

func (w *Writer) listQueue() []*queuedBatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.queue)
}

// runPuts repeats a put under the same key until it succeeds, so each batch is stored once. A repetition
// does not replace a batch, which a purge may have redacted.
func (w *Writer) runPuts() {
	for {
		batches := w.listQueue()
		if len(batches) == 0 {
			w.queueChanged.Wait(context.Background(), sched.Forever)
			continue
		}
		tiles := make([]client.Tile, len(batches))
		for index, batch := range batches {
			tiles[index] = client.Tile{Key: batch.key, Data: batch.data, Condition: client.Condition{IfAbsent: true}}
		}
		if !w.removeStored(w.Client.PutBatch(context.Background(), tile.AuditBucket, tiles)) {
			sched.Sleep(w.Scheduler, retryInterval)
		}
	}
}

// removeStored removes the first batches, up to one whose result is an error. It reports whether none is.
func (w *Writer) removeStored(results []client.Result) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, client.ErrConditionFailed) {
			if w.failure == nil {
				w.Logger.Warn("audit records wait in memory", "error", result.Err)
			}
			w.failure = result.Err
			return false
		}
		w.queue[0].stored.Set()
		w.queueSize -= len(w.queue[0].data) + queueEntryOverhead
		w.queue = slices.Delete(w.queue, 0, 1)
	}
	if w.failure != nil {
		w.Logger.Info("audit records are stored again")
	}
	w.failure = nil
	return true
}

// GetFailure returns why records wait in memory, or nil.
func (w *Writer) GetFailure() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.failure
}

// FlushActs implements audit.Sink.
func (w *Writer) FlushActs(timeout time.Duration) {
	if w.GetFailure() != nil {
		timeout = 0
	}
	_ = w.flushKinds(timeout, kindActs) // runPuts keeps trying, and logs the cause.
}

// Flush waits up to timeout until all records so far are stored.
func (w *Writer) Flush(timeout time.Duration) error {
	return w.flushKinds(timeout, kindActs, kindAccesses)
}

func (w *Writer) flushKinds(timeout time.Duration, kinds ...batchKind) error {
	last, isCut := w.cutRecords(maxQueueSize, kinds...)
	if !isCut || last != nil && !last.stored.Wait(context.Background(), w.Scheduler, timeout) {
		return errors.Join(ErrNotStored, w.GetFailure())
	}
	return nil
}
