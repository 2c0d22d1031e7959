package shard

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/protocol"
)

const (
	// minRefusalTime is how long refusals must recur before a node reports them.
	minRefusalTime = 2 * time.Second
	// refusalQuietTime without a refusal ends the report.
	refusalQuietTime = 3 * time.Second
)

// refusalMonitor decides when a node reports that it refuses writes. It has two sources: the states
// that are known to refuse, which need no client, and the refusals that clients get for any reason.
// See journal/decisions/refused-writes.md.
type refusalMonitor struct {
	logger *slog.Logger

	mutex sync.Mutex
	// reason is the latest refusal of the period from firstAt to lastAt, or empty outside a period.
	reason          string
	firstAt, lastAt time.Duration
	isReported      bool
	// refusingSince is the first of the consecutive calls of observeState with a refusal, if isRefusing.
	refusingSince time.Duration
	isRefusing    bool
}

// recordResponse notes the header of the response to a write.
func (m *refusalMonitor) recordResponse(header *protocol.Header, scheduler sched.Scheduler) {
	if header.Status != protocol.StatusOverloaded && header.Status != protocol.StatusFull {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.extendPeriod(header.Message, scheduler.Now())
}

// observeState is called periodically with the reason why a put would be refused, or nil. A state
// that lasts less than AdmissionTimeout only delays puts.
func (m *refusalMonitor) observeState(refusal error, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isRefusing {
		m.refusingSince = now
	}
	m.isRefusing = refusal != nil
	if m.isRefusing && now-m.refusingSince >= sequencer.AdmissionTimeout {
		m.extendPeriod(refusal.Error(), now)
	}
	if m.reason == "" || now-m.lastAt < refusalQuietTime {
		return
	}
	if m.isReported {
		m.logger.Info("writes are accepted again", "refused_for", m.lastAt-m.firstAt)
	}
	m.reason, m.isReported = "", false
}

// extendPeriod needs the mutex.
func (m *refusalMonitor) extendPeriod(reason string, now time.Duration) {
	if m.reason == "" {
		m.firstAt = now
	}
	m.reason, m.lastAt = reason, now
	if !m.isReported && now-m.firstAt >= minRefusalTime {
		m.isReported = true
		m.logger.Warn("writes are being refused", "reason", reason)
	}
}

// GetRefusal returns the reason why the shards that this node leads keep refusing writes, or "".
func (s *Service) GetRefusal() string {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	if !s.refusals.isReported {
		return ""
	}
	return s.refusals.reason
}

// findRefusal returns the reason why one of leaders would refuse a put now, or nil.
func findRefusal(leaders []*leader) error {
	for _, current := range leaders {
		if refusal := current.jobs.Sealer.FindRefusal(); refusal != nil {
			return fmt.Errorf("shard %d: %w", current.term.ID, refusal)
		}
	}
	return nil
}
