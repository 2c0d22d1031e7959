package auditlog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/audit"
)

// ActionAdmin in Filter.Actions selects every administrative act.
const ActionAdmin audit.Action = "admin"

// Filter selects records. Zero fields select all. A gap, and a summary that lacks a field, match any value of it.
type Filter struct {
	Since, Until time.Time
	Bucket       string
	// Slide selects as a tile.Scope. It also selects the slide of the key of that name, and the prefixes that include it.
	Slide string
	// Credential is an access key or an owner.
	Credential string
	Subject    string
	Actions    []audit.Action
	Outcomes   []audit.Outcome
}

// Matches reports whether the filter selects record.
func (f *Filter) Matches(record *audit.Record) bool {
	if record.LastAt.Before(f.Since) || !f.Until.IsZero() && !record.FirstAt.Before(f.Until) {
		return false
	}
	if record.Action == audit.ActionGap {
		return true
	}
	hasOnlyCredential := record.IsSummary && record.Bucket == ""
	switch {
	case f.Credential != "" && f.Credential != record.AccessKey && f.Credential != record.Owner,
		len(f.Outcomes) > 0 && !slices.Contains(f.Outcomes, record.Outcome),
		len(f.Actions) > 0 && !slices.Contains(f.Actions, record.Action) && (!slices.Contains(f.Actions, ActionAdmin) || !record.Action.IsAdministrative()):
		return false
	case hasOnlyCredential:
		return true
	}
	return (f.Subject == "" || f.Subject == record.Subject) && (f.Bucket == "" || f.Bucket == record.Bucket) && f.matchesSlide(record)
}

func (f *Filter) matchesSlide(record *audit.Record) bool {
	switch {
	case isInScope(&record.Event, tile.Scope(f.Slide)):
		return true
	case record.Bucket == "" || record.Bucket == tile.AuditBucket:
		return false
	case !record.IsPrefix:
		slide := audit.GetSlide(f.Slide)
		namesSlides := !record.Action.IsAdministrative() || record.Action == audit.ActionRestore
		return strings.HasPrefix(slide, record.Slide) && record.HasName(slide) && namesSlides
	}
	keys, directories := tile.Scope(f.Slide).Expand()
	for _, name := range slices.Concat(keys, directories, []string{audit.GetSlide(f.Slide)}) {
		if !strings.HasPrefix(name, record.Slide) {
			continue
		}
		for length := len(record.Slide); length <= len(name); length++ {
			if record.HasName(name[:length]) && (selectsName(name[:length], name) || !isOfWholeName(record)) {
				return true
			}
		}
	}
	return false
}

// selectsName reports whether scope has the key name or the directory name, as "S1" has "S1_files".
func selectsName(scope, name string) bool {
	return tile.Scope(scope).Contains(name) || tile.Scope(scope).ContainsPrefix(name+"/")
}

// isOfWholeName reports whether record is a legal hold or a purge that has not selected longer names.
func isOfWholeName(record *audit.Record) bool {
	detail := struct {
		IsPartial   bool `json:"is_partial"`
		IsWholeName bool `json:"is_whole_name"`
	}{IsPartial: true}
	return json.Unmarshal([]byte(record.Detail), &detail) == nil && (!detail.IsPartial || detail.IsWholeName)
}

func isInScope(event *audit.Event, scope tile.Scope) bool {
	if !event.IsPurged() {
		return scope.Contains(event.Slide)
	}
	keys, directories := scope.Expand()
	return scope.ContainsPrefix(event.Slide) || slices.ContainsFunc(keys, event.HasName) || slices.ContainsFunc(directories, event.WasInDirectory)
}

// needsBatch reports whether the batch with the key parsed can have a selected record.
func (f *Filter) needsBatch(parsed batchKey) bool {
	needsOnlyActs := len(f.Actions) > 0 && !slices.ContainsFunc(f.Actions, func(action audit.Action) bool { return !action.IsAdministrative() })
	return (f.Until.IsZero() || parsed.firstAt.Before(f.Until)) && (parsed.kind == kindActs || !needsOnlyActs)
}

// decodeResult returns a gap in place of a batch whose content is lost.
func decodeResult(batch client.Result) ([]audit.Record, error) {
	if batch.Err == nil {
		return audit.DecodeBatch(batch.Data)
	}
	if !errors.Is(batch.Err, client.ErrLost) {
		return nil, batch.Err
	}
	gap, err := newBatchGap(batch.Info.Key, lostBatchReason)
	return []audit.Record{gap}, err
}

// Query calls visit for each stored record that filter selects, in the order of time within each chunkSize
// of the log. A batch that cannot be read hides no other, and is an error at the end.
func Query(ctx context.Context, connection *client.Client, filter Filter, visit func(*audit.Record) error) error {
	var firstFailure error
	failureCount := 0
	current, err := connection.FetchMap(ctx)
	if err != nil {
		return err
	}
	gaps, recoveries := newGapDater(filter.Since), listRecoveries(current, filter.Since)
	// Any later batch of acts can have a gap that extends into the period.
	needsBatch := func(key string) (bool, error) {
		parsed, err := parseKey(key)
		if err != nil {
			return false, err
		}
		gaps.addKey(key, parsed)
		return parsed.kind == kindActs || filter.needsBatch(parsed), nil
	}
	// A batch can be cut long after its first event, so no key ends the listing.
	err = readChunks(ctx, connection, client.ListOptions{StartAfter: formatKeyTime(filter.Since)}, needsBatch, func(batches []client.Result) error {
		var selected []audit.Record
		for _, batch := range batches {
			records, err := decodeResult(batch)
			if err != nil {
				failureCount++
				firstFailure = cmp.Or(firstFailure, fmt.Errorf("%s: %w", batch.Info.Key, err))
			}
			recoveries.removeRecorded(records)
			gaps.extendGaps(batch.Info.Key, records)
			selected = append(selected, slices.DeleteFunc(records, func(record audit.Record) bool { return !filter.Matches(&record) })...)
		}
		slices.SortStableFunc(selected, func(a, b audit.Record) int { return a.FirstAt.Compare(b.FirstAt) })
		for index := range selected {
			if err := visit(&selected[index]); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	if err == nil {
		err = recoveries.visitGap(filter, gaps.start, visit)
	}
	if err == nil && failureCount > 0 {
		return fmt.Errorf("the result lacks %d batches of the audit log that cannot be read, such as %w", failureCount, firstFailure)
	}
	return err
}
