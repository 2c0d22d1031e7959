package audit

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

const (
	minInterval = 10 * time.Second
	// intervalPerNode limits a large cluster to 20 batches a second.
	intervalPerNode = 50 * time.Millisecond
	// accessBudgetRate is the budget of exact records of tiles, in bytes for each second of an interval.
	accessBudgetRate = 150 << 10
	actBudgetSize    = 1 << 20
	// actTimeout is how long the answer to an administrative act waits for its record to be stored.
	actTimeout = 500 * time.Millisecond

	maxBucketLength = 63
	// maxDetailSize, and an eighth of the largest tile, keep every record within a batch.
	maxDetailSize = 128 << 10
)

// GetInterval returns the time over which each node aggregates the actions on tiles.
func GetInterval(clusterMap *clustermap.Map) time.Duration {
	return max(minInterval, time.Duration(len(clusterMap.Nodes))*intervalPerNode)
}

// Sink is the store of a Recorder.
type Sink interface {
	clustermap.Source
	// FlushActs waits up to timeout until the administrative acts so far are stored.
	FlushActs(timeout time.Duration)
}

// Recorder collects the events of one node. It records nothing if it is nil, and before Attach.
// It is safe for concurrent use.
type Recorder struct {
	scheduler sched.Scheduler
	sink      atomic.Pointer[Sink]
	// saveRecords is nil until SetWriteThrough.
	saveRecords atomic.Pointer[func()]

	mutex          sync.Mutex
	accesses, acts *table
}

// NewRecorder returns an empty Recorder.
func NewRecorder(scheduler sched.Scheduler) *Recorder {
	return &Recorder{scheduler: scheduler, accesses: newTable(), acts: newTable()}
}

// Attach starts the recording.
func (r *Recorder) Attach(sink Sink) { r.sink.Store(&sink) }

// SetWriteThrough makes every later Add call saveRecords before it returns, for a process that is about to exit.
func (r *Recorder) SetWriteThrough(saveRecords func()) { r.saveRecords.Store(&saveRecords) }

// getMap returns nil if nothing is recorded.
func (r *Recorder) getMap() *clustermap.Map {
	if r == nil {
		return nil
	}
	sink := r.sink.Load()
	if sink == nil {
		return nil
	}
	return (*sink).GetMap()
}

// Add records count events. It does not block before SetWriteThrough, and retains no string of event.
func (r *Recorder) Add(event *Event, count int) {
	clusterMap, isAct := r.getMap(), event.Action.IsAdministrative()
	if clusterMap == nil || !isAct && clusterMap.Settings.Audit == clustermap.AuditAdmin {
		return
	}
	added := *event
	added.Bucket = added.Bucket[:min(len(added.Bucket), maxBucketLength)]
	added.Slide = added.Slide[:min(len(added.Slide), tile.MaxKeyLength)]
	if added.Outcome == OutcomeUnauthenticated {
		// Any other text may be a secret key in the wrong field.
		if _, exists := clusterMap.Credentials[added.AccessKey]; !exists {
			added.AccessKey = ""
		}
	}
	now := r.scheduler.Now()
	r.mutex.Lock()
	if isAct {
		r.acts.add(added, count, now, actBudgetSize, clusterMap.Credentials)
	} else {
		r.accesses.add(added, count, now, accessBudgetRate*int(GetInterval(clusterMap)/time.Second), clusterMap.Credentials)
	}
	r.mutex.Unlock()
	if saveRecords := r.saveRecords.Load(); saveRecords != nil {
		(*saveRecords)()
	}
}

// AddAct records an administrative act with its arguments, which must have no secret. If the act may
// have had an effect, it waits briefly until the record is stored.
func (r *Recorder) AddAct(event Event, arguments any) {
	clusterMap := r.getMap()
	if clusterMap == nil {
		return
	}
	if arguments != nil {
		detail, _ := json.Marshal(arguments) // The arguments have been sent as JSON, or are plain values.
		event.Detail = string(detail)
		if len(detail) > min(maxDetailSize, clusterMap.Settings.GetMaxTileSize()/8) {
			event.Detail = fmt.Sprintf(`{"omitted_bytes":%d,"sha256":"%x"}`, len(detail), sha256.Sum256(detail))
		}
	}
	r.Add(&event, 1)
	if event.Outcome.mayHaveEffect() {
		r.WaitForActs()
	}
}

// WaitForActs waits briefly until the administrative acts of earlier calls to Add are stored.
func (r *Recorder) WaitForActs() {
	if r.getMap() != nil {
		(*r.sink.Load()).FlushActs(actTimeout)
	}
}

// CutActs removes the administrative acts.
func (r *Recorder) CutActs() Cut { return r.cutTable(&r.acts) }

// CutAccesses removes all other records, which renews their budgets.
func (r *Recorder) CutAccesses() Cut { return r.cutTable(&r.accesses) }

func (r *Recorder) cutTable(current **table) Cut {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	removed := Cut{counters: (*current).counters}
	*current = newTable()
	return removed
}

// Run adds the tiles of a batch, with one call of Recorder.Add for each run of equal events.
type Run struct {
	recorder *Recorder
	event    Event
	count    int
}

// StartRun returns a Run of caller in bucket. It must end with Finish.
func (r *Recorder) StartRun(caller Caller, bucket string) Run {
	return Run{recorder: r, event: Event{Caller: caller, Bucket: bucket}}
}

// Add records one tile of slide.
func (r *Run) Add(action Action, outcome Outcome, slide string) {
	if action != r.event.Action || outcome != r.event.Outcome || slide != r.event.Slide {
		r.Finish()
		r.event.Action, r.event.Outcome, r.event.Slide = action, outcome, slide
	}
	r.count++
}

// Finish records the last run.
func (r *Run) Finish() {
	if r.count > 0 {
		r.recorder.Add(&r.event, r.count)
		r.count = 0
	}
}
