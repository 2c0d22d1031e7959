package auditlog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// Before feature level 4, a purge leaves no restore limit, so the shards take a key whose versions it has erased for a
// new one. Only the audit log records such a purge.

const actionFinalizeUpgrade audit.Action = "finalize_upgrade"

type level3Purge struct {
	selection client.Selection
	startedAt time.Time
}

// Level3Purges is the purges of a bucket between some time and feature level 4.
type Level3Purges struct {
	bucket string
	asOf   time.Time
	purges []level3Purge
}

// ListLevel3Purges returns those from asOf on. With an error, it returns the ones that it has found.
func ListLevel3Purges(ctx context.Context, connection *client.Client, bucket string, asOf time.Time) (Level3Purges, error) {
	found := Level3Purges{bucket: bucket, asOf: asOf}
	clusterMap, err := connection.FetchMap(ctx)
	if err != nil {
		return found, err
	}
	var finalizedAt time.Time
	filter := Filter{Since: asOf, Actions: []audit.Action{audit.ActionPurge, actionFinalizeUpgrade}, Outcomes: []audit.Outcome{audit.OutcomeOK, audit.OutcomeUnknown}}
	err = Query(ctx, connection, filter, func(record *audit.Record) error {
		var arguments struct {
			Level clustermap.Level `json:"level"`
		}
		if record.Action == audit.ActionPurge && record.Bucket == bucket {
			selection := client.Selection{Prefix: record.Slide, IsPartial: !isOfWholeName(record) || record.IsPurged()}
			found.purges = append(found.purges, level3Purge{selection, record.FirstAt})
		} else if record.Action == actionFinalizeUpgrade && json.Unmarshal([]byte(record.Detail), &arguments) == nil && arguments.Level == clustermap.Level4 {
			finalizedAt = record.LastAt
		}
		return nil
	})
	if clusterMap.HasLevel(clustermap.Level4) {
		found.purges = slices.DeleteFunc(found.purges, func(purge level3Purge) bool { return purge.startedAt.After(finalizedAt) })
	}
	return found, err
}

// CheckRestore returns an error if the restore of selection would delete a key whose past tile one of the purges may have erased.
func (p Level3Purges) CheckRestore(ctx context.Context, connection *client.Client, selection client.Selection) error {
	if len(p.purges) == 0 {
		return nil
	}
	var refusal error
	_, err := connection.PlanRestore(ctx, p.bucket, selection, p.asOf, func(change client.RestoreChange) {
		for _, purge := range p.purges {
			if refusal == nil && change.Action == protocol.RestoreDelete && purge.selection.Contains(change.Key) {
				refusal = fmt.Errorf("it would delete %q, whose past tile the purge of %q at %s may have erased, before feature level 4; "+
					"choose a later time or another prefix, or first delete those keys yourself",
					change.Key, purge.selection.Prefix, purge.startedAt.UTC().Format(time.RFC3339Nano))
			}
		}
	})
	return cmp.Or(refusal, err)
}
