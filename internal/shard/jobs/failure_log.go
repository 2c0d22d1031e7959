package jobs

import (
	"sync"
	"time"

	"stripeseal/internal/shard/leadership"
)

// failureLogInterval is the least time between two warnings about one kind of job on a node.
const failureLogInterval = time.Minute

// jobFailureLog limits warnings, since a full or cut-off cluster fails the jobs of all shards at once.
type jobFailureLog struct {
	mutex sync.Mutex
	jobs  map[string]jobFailures
}

type jobFailures struct {
	quietUntil   time.Duration
	omittedCount int
}

func (log *jobFailureLog) logFailure(term *leadership.Term, name string, err error) {
	now := term.Now()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.jobs == nil {
		log.jobs = map[string]jobFailures{}
	}
	failures := log.jobs[name]
	if now < failures.quietUntil {
		log.jobs[name] = jobFailures{quietUntil: failures.quietUntil, omittedCount: failures.omittedCount + 1}
		term.Logger.Debug("background job failed again", "job", name, "shard", term.ID, "error", err)
		return
	}
	log.jobs[name] = jobFailures{quietUntil: now + failureLogInterval}
	term.Logger.Warn("background job failed and will be retried", "job", name, "shard", term.ID, "error", err, "omitted_count", failures.omittedCount)
}
