package auditlog

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

// The gap of a forced recovery is stored as a record, which outlasts later recoveries. A full cluster or a crash can keep
// that record from being stored, so a query also derives the gap from the cluster map.

const (
	// recoveryReason identifies the stored gap of a forced recovery, so it must not change.
	recoveryReason = "a forced recovery may have lost records of any node"
	// maxReportDelay is the longest time from a stored gap to the Recovery.ReportedAt that it stands for.
	maxReportDelay = time.Minute
)

// newRecoveryGap returns the gap of groups, without its end.
func newRecoveryGap(current *clustermap.Map, groups []clustermap.Shard) audit.Record {
	earliest := slices.MinFunc(groups, func(a, b clustermap.Shard) int { return a.Recovery.IntactUntil.Compare(b.Recovery.IntactUntil) })
	gap, detail := audit.Record{Event: gapEvent, Count: 1}, map[string]any{"reason": recoveryReason}
	if intactUntil := earliest.Recovery.IntactUntil; !intactUntil.IsZero() {
		// A batch has the records of one interval, and is stored after its end.
		gap.FirstAt = intactUntil.Add(-2 * audit.GetInterval(current)).UTC()
		detail["since"] = gap.FirstAt
	}
	encoded, _ := json.Marshal(detail) // These are plain values.
	gap.Detail = string(encoded)
	return gap
}

// AddRecoveryGap records that a forced recovery of groups may have lost records of any node, stored ones too.
func AddRecoveryGap(recorder *audit.Recorder, current *clustermap.Map, groups []clustermap.Shard) {
	recorder.AddAct(gapEvent, json.RawMessage(newRecoveryGap(current, groups).Detail))
}

// unrecordedRecoveries is the recovered groups of a map for which a query has not found a stored gap.
type unrecordedRecoveries struct {
	clusterMap *clustermap.Map
	groups     []clustermap.Shard
}

// listRecoveries returns those that have not been reported before since.
func listRecoveries(current *clustermap.Map, since time.Time) *unrecordedRecoveries {
	groups := slices.Concat(current.Shards, []clustermap.Shard{current.Control})
	return &unrecordedRecoveries{current, slices.DeleteFunc(groups, func(group clustermap.Shard) bool {
		return group.Recovery.Generation == 0 || group.Recovery.IsReported && !group.Recovery.ReportedAt.After(since)
	})}
}

func (u *unrecordedRecoveries) removeRecorded(records []audit.Record) {
	for _, gap := range records {
		if gap.Action == audit.ActionGap && strings.Contains(gap.Detail, recoveryReason) {
			u.groups = slices.DeleteFunc(u.groups, func(group clustermap.Shard) bool {
				return group.Recovery.ReportedAt.Sub(gap.LastAt).Abs() < maxReportDelay
			})
		}
	}
}

// visitGap visits one gap for all groups, if filter selects it. start is that of the query or of the log.
func (u *unrecordedRecoveries) visitGap(filter Filter, start time.Time, visit func(*audit.Record) error) error {
	if len(u.groups) == 0 {
		return nil
	}
	gap := newRecoveryGap(u.clusterMap, u.groups)
	// As for a stored gap, an undone batch may have had the gaps of any earlier time.
	if gap.FirstAt.IsZero() || !start.IsZero() && start.Before(gap.FirstAt) {
		gap.FirstAt = start.UTC()
	}
	ends := []time.Time{gap.FirstAt, filter.Since}
	for _, group := range u.groups {
		ends = append(ends, group.Recovery.IntactUntil, group.Recovery.ReportedAt)
	}
	if gap.LastAt = slices.MaxFunc(ends, time.Time.Compare).UTC(); !filter.Matches(&gap) {
		return nil
	}
	return visit(&gap)
}
