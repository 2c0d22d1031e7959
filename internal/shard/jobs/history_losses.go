package jobs

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// termHistoryLosses has the audit.HistoryLosses of one term, which the audit log may not have stored yet.
type termHistoryLosses struct {
	mutex  sync.Mutex
	losses audit.HistoryLosses
}

// addHistoryLoss takes the place of a state.RestoreLimit below feature level 4. It sets the time of loss.
func (e *environment) addHistoryLoss(loss audit.HistoryLoss) {
	now, _ := e.term.Clock.Read()
	loss.At = now.Timestamp.UnixMilli()
	own := &e.historyLosses
	own.mutex.Lock()
	defer own.mutex.Unlock()
	own.losses = append(slices.DeleteFunc(own.losses, func(earlier audit.HistoryLoss) bool {
		return earlier.Bucket == loss.Bucket && earlier.Selection == loss.Selection && earlier.At <= loss.At
	}), loss)
}

// addPurgeLosses precedes a purge in every shard, since a slide's marker and the first shard report the purged tiles of other shards.
func (e *environment) addPurgeLosses(request *protocol.PurgeRequest) {
	if clusterMap := e.term.Maps.GetMap(); clusterMap.HasLevel(clustermap.Level4) || clusterMap.Buckets[request.Bucket].Policy.UndeletePeriod == 0 {
		return
	}
	for _, prefix := range request.Prefixes {
		e.addHistoryLoss(audit.HistoryLoss{Bucket: request.Bucket, Selection: tile.Selection{Prefix: prefix, IsPartial: !request.IsWholeName}})
	}
}

// ListHistoryLosses includes all that have affected the shard from the Unix milliseconds asOf on. auditLog may be nil.
func (j *Set) ListHistoryLosses(auditLog AuditLog, asOf int64) (losses audit.HistoryLosses, err error) {
	if auditLog != nil && asOf <= j.term.Maps.GetMap().Settings.GetLevel3End() {
		losses, err = auditLog.ListHistoryLosses(time.UnixMilli(asOf), j.term.GetStartedAt())
	}
	j.historyLosses.mutex.Lock()
	defer j.historyLosses.mutex.Unlock()
	return slices.Concat(losses, j.historyLosses.losses), err
}
