package audit

import (
	"slices"

	"stripeseal/internal/base/tile"
)

// SalvageArgument is in the Detail of each ActionRecover that is a salvage.
const SalvageArgument = "salvage_key_count"

// HistoryLoss is a purge or a salvage below feature level 4. After it, the index may not show that a selected key had a tile
// before the Unix milliseconds At.
type HistoryLoss struct {
	// Bucket is empty for all buckets.
	Bucket    string
	Selection tile.Selection
	At        int64
}

// NewTotalHistoryLoss returns a loss that selects all keys of all buckets.
func NewTotalHistoryLoss(at int64) HistoryLoss {
	return HistoryLoss{Selection: tile.Selection{IsPartial: true}, At: at}
}

// HistoryLosses is in no order.
type HistoryLosses []HistoryLoss

// MayAffect reports whether key may have had a tile at the Unix milliseconds asOf, although the index shows none.
func (l HistoryLosses) MayAffect(bucket, key string, asOf int64) bool {
	return slices.ContainsFunc(l, func(loss HistoryLoss) bool {
		return loss.At >= asOf && (loss.Bucket == "" || loss.Bucket == bucket) && loss.Selection.Contains(key)
	})
}

// MayHavePurged reports whether a purge may have erased a tile that a key of selection had at the Unix milliseconds asOf.
func (l HistoryLosses) MayHavePurged(bucket string, selection tile.Selection, asOf int64) bool {
	return slices.ContainsFunc(l, func(loss HistoryLoss) bool {
		return loss.At >= asOf && loss.Bucket == bucket && selection.Overlaps(loss.Selection)
	})
}
