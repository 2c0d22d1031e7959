package s3

import (
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	pauseTickInterval = 20 * time.Millisecond
	// A longer time than maxTickGap between two ticks is a pause.
	maxTickGap = 2 * pauseTickInterval
	// The requests that arrived during a pause are read within half of its length, or maxBacklogTime.
	maxBacklogTime = 500 * time.Millisecond
)

// pause is a period in which the process read no request.
type pause struct {
	start, end time.Duration
	// backlogEnd is when the requests that arrived during the pause have been read.
	backlogEnd time.Duration
}

// pauseDetector bounds how long a request has waited in the kernel. The kernel's own time of receipt
// does not: it is overwritten by a later close_notify, or by the rest of a large body.
type pauseDetector struct {
	lastTick atomic.Int64
	latest   atomic.Pointer[pause]

	mutex sync.Mutex
	// The ticker runs only while socketCount is positive, so that an idle gateway costs nothing.
	socketCount int
	isTicking   bool
}

// processPauses is shared by all servers, because a pause stops the whole process.
var processPauses pauseDetector

// addSocket takes the time at which the kernel established the connection.
func (d *pauseDetector) addSocket(establishedAt, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.socketCount++
	if !d.isTicking {
		d.isTicking = true
		d.lastTick.Store(int64(now))
		go d.runTicker()
	}
	d.noteGap(establishedAt, now)
}

func (d *pauseDetector) removeSocket() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.socketCount--
}

func (d *pauseDetector) runTicker() {
	for d.tick(sched.Real{}.Now()) {
		time.Sleep(pauseTickInterval)
	}
}

// tick reports whether the ticker is still needed.
func (d *pauseDetector) tick(now time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.noteGap(time.Duration(d.lastTick.Load()), now)
	d.lastTick.Store(int64(now))
	d.isTicking = d.socketCount > 0
	return d.isTicking
}

// noteGap requires the mutex. A pause that interrupts the backlog of another one extends that.
func (d *pauseDetector) noteGap(start, end time.Duration) {
	if end-start <= maxTickGap {
		return
	}
	added := pause{start, end, end + min((end-start)/2, maxBacklogTime)}
	if latest := d.latest.Load(); latest != nil && start <= latest.backlogEnd {
		added = pause{min(start, latest.start), max(end, latest.end), max(added.backlogEnd, latest.backlogEnd)}
	}
	d.latest.Store(&added)
}

// getLatestPause includes a pause that the ticker has not seen yet. It returns the zero value if there was none.
func (d *pauseDetector) getLatestPause(now time.Duration) pause {
	if now-time.Duration(d.lastTick.Load()) > maxTickGap {
		d.mutex.Lock()
		d.noteGap(time.Duration(d.lastTick.Load()), now)
		d.mutex.Unlock()
	}
	if latest := d.latest.Load(); latest != nil {
		return *latest
	}
	return pause{}
}
