package status

import (
	"encoding/json"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/device"
)

// KnownTotals tells which sums of a Status cover the whole cluster exactly once. The others are
// partial, and no output shows them.
type KnownTotals struct {
	// HasLogicalTotals covers the logical bytes written and sealed. It needs a report of every shard.
	HasLogicalTotals bool `json:"has_logical_totals"`
	// HasTileTotals covers the other sums over shards. It also needs that no shard still counts the
	// tiles that a split has given to its children.
	HasTileTotals bool `json:"has_tile_totals"`
	// HasDeviceTotals covers the bytes that devices have written and read. It needs every node's
	// report, or the control group's records.
	HasDeviceTotals bool `json:"has_device_totals"`
}

// HasAmplification reports whether both terms of the amplifications are known.
func (k KnownTotals) HasAmplification() bool { return k.HasLogicalTotals && k.HasDeviceTotals }

// HasAllTotals reports whether every sum is known.
func (k KnownTotals) HasAllTotals() bool { return k.HasAmplification() && k.HasTileTotals }

func (k KnownTotals) listUnknownFields() (names []string) {
	if !k.HasLogicalTotals {
		names = append(names, "logical_bytes_written", "logical_bytes_sealed")
	}
	if !k.HasTileTotals {
		names = append(names, "slide_index_tile_count",
			"tile_count", "live_bytes", "dead_bytes", "staged_bytes", "segment_count", "degraded_segment_count",
			"stored_bytes", "padding_bytes", "compaction_budget_bytes", "reclaim_backlog_bytes", "degraded_checkpoint_stripe_count",
			"lost_tile_count", "retained_tile_count", "retained_bytes", "checkpoint_bytes", "checkpoint_lag_seconds", "overdue_reclaim_bytes")
	}
	if !k.HasDeviceTotals {
		names = append(names, "capacity_bytes_written", "capacity_bytes_read", "ssd_bytes_written", "ssd_bytes_read")
	}
	if !k.HasAmplification() {
		names = append(names, "capacity_amplification", "ssd_amplification")
	}
	return names
}

// MarshalJSON writes null for each sum that is not known.
func (s Status) MarshalJSON() ([]byte, error) {
	type plainStatus Status
	encoded, err := json.Marshal(plainStatus(s))
	if err != nil || s.HasAllTotals() {
		return encoded, err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return nil, err
	}
	for _, name := range s.listUnknownFields() {
		fields[name] = nil
	}
	return json.Marshal(fields)
}

// coversRange reports whether the shard has the range of group. A report of the first release has no range.
func (r leaderReport) coversRange(group *clustermap.Shard) bool {
	return r.Range == nil || *r.Range == group.Range
}

func (v *view) findKnownTotals(records []control.CounterRecord) KnownTotals {
	known := KnownTotals{HasLogicalTotals: true, HasTileTotals: true, HasDeviceTotals: records != nil || !slices.Contains(v.nodes, nil)}
	for index := range v.clusterMap.Shards {
		group := &v.clusterMap.Shards[index]
		report := v.shards[group.ID]
		if report.Report == nil || !report.coversRange(group) {
			known.HasLogicalTotals, known.HasTileTotals = false, false
		} else if report.IsHandingOff {
			known.HasTileTotals = false
		}
	}
	return known
}

// isFinishingSplit reports whether a split makes a total unknown.
func (v *view) isFinishingSplit() bool {
	return slices.ContainsFunc(v.clusterMap.Shards, func(group clustermap.Shard) bool {
		report := v.shards[group.ID]
		return report.Report != nil && (report.IsHandingOff || !report.coversRange(&group))
	})
}

// findSplitLeader returns a node that leads a shard with another range than the map's, and has a
// later map, or nil.
func (v *view) findSplitLeader() *clustermap.Node {
	for index := range v.clusterMap.Shards {
		group := &v.clusterMap.Shards[index]
		if report := v.shards[group.ID]; report.Report != nil && !report.coversRange(group) && report.MapVersion > v.clusterMap.Version {
			return v.clusterMap.GetNode(report.leader)
		}
	}
	return nil
}

func (s *Status) computeAmplification() {
	if !s.HasAmplification() {
		return
	}
	if sealed := s.LogicalBytesSealed; sealed > 0 {
		written := s.CapacityBytesWritten
		s.CapacityAmplification = float64(written.GetTotal()-written[device.CauseRepair.String()]) / float64(sealed)
	}
	if logical := s.LogicalBytesWritten; logical > 0 {
		s.SSDAmplification = float64(s.SSDBytesWritten.GetTotal()) / float64(logical)
	}
}
