package auditlog

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// Before feature level 4, a purge or a salvage leaves no restore limit, so a key that it has affected looks like a
// new one. Only the audit log records those acts.

// historyWaitTimeout bounds the wait of one request for a search of the log.
const historyWaitTimeout = 2 * time.Second

// listHistoryLosses returns the purges and salvages from since until feature level 4. With an error, it returns the ones that it has found.
func listHistoryLosses(ctx context.Context, connection *client.Client, settings clustermap.Settings, since time.Time) (losses audit.HistoryLosses, _ error) {
	filter := Filter{
		Since: since, Until: time.UnixMilli(settings.GetLevel3End()),
		Actions: []audit.Action{audit.ActionPurge, audit.ActionRecover}, Outcomes: []audit.Outcome{audit.OutcomeOK, audit.OutcomeUnknown},
	}
	err := Query(ctx, connection, filter, func(record *audit.Record) error {
		if record.Action == audit.ActionPurge {
			selection := client.Selection{Prefix: record.Slide, IsPartial: !isOfWholeName(record) || record.IsPurged()}
			losses = append(losses, audit.HistoryLoss{Bucket: record.Bucket, Selection: selection, At: record.LastAt.UnixMilli()})
		} else if record.Action == audit.ActionRecover && strings.Contains(record.Detail, audit.SalvageArgument) {
			losses = append(losses, audit.NewTotalHistoryLoss(record.LastAt.UnixMilli()))
		}
		return nil
	})
	return losses, err
}

// historySearch is one call of listHistoryLosses, whose result the shards of a node share.
type historySearch struct {
	since     time.Time
	startedAt time.Duration
	finished  sched.Event
	losses    audit.HistoryLosses
	err       error
}

// ListHistoryLosses returns the purges and salvages from since until feature level 4, by a search that has started at the monotonic
// time notBefore or later. If the log may lack some because it is unreadable or has expired, the result covers every key.
func (w *Writer) ListHistoryLosses(since time.Time, notBefore time.Duration) (audit.HistoryLosses, error) {
	settings := w.GetMap().Settings
	totalLoss := audit.HistoryLosses{audit.NewTotalHistoryLoss(settings.GetLevel3End())}
	if w.GetTime().Sub(since) >= settings.GetAuditRetention() {
		return totalLoss, nil
	}
	isSufficient := func(search *historySearch) bool { return !search.since.After(since) && search.startedAt >= notBefore }
	w.mutex.Lock()
	search := w.historySearch
	if search == nil || search.finished.IsSet() && (!isSufficient(search) || search.err != nil) {
		search = &historySearch{since: since, startedAt: w.Scheduler.Now()}
		w.historySearch = search
		w.Scheduler.Go(func() {
			defer search.finished.Set()
			search.losses, search.err = listHistoryLosses(context.Background(), w.Client, settings, since)
		})
	}
	w.mutex.Unlock()
	if !search.finished.Wait(context.Background(), w.Scheduler, historyWaitTimeout) || !isSufficient(search) {
		return nil, protocol.NewError(protocol.StatusUnavailable, "the audit log is still being searched for purges from before feature level 4")
	} else if search.err != nil {
		return totalLoss, nil //nolint:nilerr // The restore reports the keys that it cannot delete.
	}
	return search.losses, nil
}

// ListLevel3Losses returns the purges and salvages from since on, while a leader may be of version 3. Such a leader does not search
// the log itself. With an error, it returns the ones that it has found.
func ListLevel3Losses(ctx context.Context, connection *client.Client, since time.Time) (audit.HistoryLosses, error) {
	clusterMap, err := connection.FetchMap(ctx)
	if err != nil || clusterMap.HasLevel(clustermap.Level4) {
		return nil, err
	}
	return listHistoryLosses(ctx, connection, clusterMap.Settings, since)
}

// CheckLevel3Restore returns an error if the restore of selection would delete a key whose tile at asOf one of losses may hide.
func CheckLevel3Restore(
	ctx context.Context, connection *client.Client, losses audit.HistoryLosses, bucket string, selection client.Selection, asOf time.Time,
) error {
	if len(losses) == 0 {
		return nil
	}
	var refusal error
	_, err := connection.PlanRestore(ctx, bucket, selection, asOf, func(change client.RestoreChange) {
		if refusal == nil && change.Action == protocol.RestoreDelete && losses.MayAffect(bucket, change.Key, asOf.UnixMilli()) {
			refusal = fmt.Errorf("a node of version 3 would delete %q, whose past tile a later purge or salvage may hide; upgrade all nodes", change.Key)
		}
	})
	return cmp.Or(refusal, err)
}
