package shard

import (
	"sync"
	"time"

	"stripeseal/internal/clustermap"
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

func (s *Service) logJobFailure(name string, shard clustermap.ShardID, err error) {
	log, now := &s.jobFailures, s.Scheduler.Now()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	failures := log.jobs[name]
	if now < failures.quietUntil {
		log.jobs[name] = jobFailures{quietUntil: failures.quietUntil, omittedCount: failures.omittedCount + 1}
		s.Logger.Debug("background job failed again", "job", name, "shard", shard, "error", err)
		return
	}
	log.jobs[name] = jobFailures{quietUntil: now + failureLogInterval}
	s.Logger.Warn("background job failed and will be retried", "job", name, "shard", shard, "error", err, "omitted_count", failures.omittedCount)
}
