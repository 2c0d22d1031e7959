package control

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// Legal holds are stored in the bucket pages, spread by their prefixes, so a change sends only a few of them.
// No client gets them with its map.

const (
	maxLegalHoldNameLength   = 128
	maxLegalHoldReasonLength = 1024
	// maxLegalHoldsSize limits all encoded holds, and maxChangedLegalHoldsSize those in the pages of one log entry.
	maxLegalHoldsSize        = 8 << 20
	maxChangedLegalHoldsSize = 3 << 19
)

// holdPage is the legal holds of a bucketPage.
type holdPage struct {
	// Version is that of their last change, and Size the length of the encoded Holds.
	Version uint64 `json:"version"`
	Size    int    `json:"size"`
	// Holds is sorted by clustermap.CompareLegalHolds.
	Holds []clustermap.LegalHold `json:"holds,omitempty"`
}

func validateLegalHold(hold clustermap.LegalHold) error {
	for _, field := range []struct {
		name, value          string
		minLength, maxLength int
	}{
		{"name", strings.TrimSpace(hold.Name), 1, maxLegalHoldNameLength},
		{"reason", strings.TrimSpace(hold.Reason), 1, maxLegalHoldReasonLength},
		{"prefix", hold.Prefix, 0, tile.MaxKeyLength},
	} {
		if len(field.value) < field.minLength || len(field.value) > field.maxLength || !utf8.ValidString(field.value) {
			return newInvalidError("the %s of a legal hold has %d bytes, expected %d to %d of UTF-8", field.name, len(field.value), field.minLength, field.maxLength)
		}
	}
	return nil
}

// planLegalHolds sets or releases the holds of request. Setting an existing hold keeps its record.
func planLegalHolds(current *state, request *protocol.BucketRequest, now time.Time) (*delta, error) {
	if count := len(request.LegalHolds); count == 0 || count > protocol.MaxChangedLegalHoldCount {
		return nil, newInvalidError("the request has %d legal holds, expected 1 to %d", count, protocol.MaxChangedLegalHoldCount)
	}
	changed := map[int][]clustermap.LegalHold{}
	for _, hold := range request.LegalHolds {
		if err := validateLegalHold(hold); err != nil {
			return nil, err
		}
		hold.Bucket, hold.SetAt, hold.Version = request.Name, now.UTC().Truncate(time.Second), current.newDelta().Version
		hold.Name, hold.Reason = strings.TrimSpace(hold.Name), strings.TrimSpace(hold.Reason)
		hold.RestorableFrom = findRestorableFrom(current, &hold, now)
		index := clustermap.GetBucketPage(hold.Bucket + "/" + hold.Prefix)
		holds, isCopied := changed[index]
		if !isCopied {
			holds = slices.Clone(current.getBucketPage(index).LegalHolds.Holds)
		}
		position, exists := slices.BinarySearchFunc(holds, hold, clustermap.CompareLegalHolds)
		switch isSet := request.Action == protocol.BucketSetLegalHolds; {
		case isSet && !exists:
			holds = slices.Insert(holds, position, hold)
		case isSet && holds[position].ReleasedAt != 0:
			holds[position] = hold
		case isSet:
			holds[position].Version, holds[position].RestorableFrom = hold.Version, hold.RestorableFrom
		case !exists || holds[position].ReleasedAt != 0:
			return nil, newInvalidError("there is no legal hold %s", hold.Describe())
		case holds[position].Version > request.KnownVersion:
			// The release may be a delayed request whose sender has given up.
			return nil, newInvalidError("the legal hold %s has been set since the release began", hold.Describe())
		case holds[position].RestorableFrom != 0 && hold.RestorableFrom != 0:
			released := &holds[position]
			released.Reason, released.SetBy, released.ReleasedAt = "", "", now.UnixMilli()
		default:
			holds = slices.Delete(holds, position, position+1)
		}
		changed[index] = holds
	}
	return planHoldPages(current, changed, request.Action == protocol.BucketSetLegalHolds)
}

// holdExpiryScan identifies the input of planReleasedHoldExpiry, which searches the wider holds only when that has changed.
type holdExpiryScan struct {
	version      uint64
	expiredCount int
}

// planReleasedHoldExpiry removes the released holds of one page whose undelete period has ended, which lets their versions expire.
// It keeps those that a wider hold needs.
func (l *leader) planReleasedHoldExpiry(current *state) (command, error) {
	if !current.LegalHolds.HasReleased() {
		return command{}, nil
	}
	// After an error, only the holds of buckets without a period expire.
	now, _ := l.group.agent.clock.ReadExpiryTime(0, 0)
	isExpired := func(hold clustermap.LegalHold) bool {
		policy := current.Buckets[hold.Bucket].Policy
		return hold.ReleasedAt != 0 && !policy.IsRetained(hold.ReleasedAt, now.GetCutoff(policy.UndeletePeriod))
	}
	scan := holdExpiryScan{version: current.LegalHolds.GetVersion()}
	for index := range current.bucketPages {
		for _, hold := range current.bucketPages[index].LegalHolds.Holds {
			if isExpired(hold) {
				scan.expiredCount++
			}
		}
	}
	if scan == l.lastEmptyHoldScan {
		return command{}, nil
	}
	isRemovable := func(hold clustermap.LegalHold) bool {
		return isExpired(hold) && !current.LegalHolds.IsNeededByWiderHold(&hold, isExpired)
	}
	for index := range current.bucketPages {
		if holds := current.bucketPages[index].LegalHolds.Holds; slices.ContainsFunc(holds, isRemovable) {
			changes, err := planHoldPages(current, map[int][]clustermap.LegalHold{index: slices.DeleteFunc(slices.Clone(holds), isRemovable)}, false)
			return command{Delta: changes}, err
		}
	}
	l.lastEmptyHoldScan = scan
	return command{}, nil
}

// findRestorableFrom returns the clustermap.LegalHold.RestorableFrom of a hold that is set at now.
func findRestorableFrom(current *state, hold *clustermap.LegalHold, now time.Time) int64 {
	policy := current.Buckets[hold.Bucket].Policy
	if policy.UndeletePeriod == 0 || !current.HasLevel(clustermap.Level4) {
		return 0
	}
	start := policy.GetRestorableStart(now).UnixMilli()
	if heldStart, isHeld := current.LegalHolds.FindRestorableStart(hold.Bucket, tile.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}); isHeld {
		start = min(start, heldStart)
	}
	return max(start, 1)
}

// planHoldPages replaces the holds of the pages in changed. isSet applies maxLegalHoldsSize.
func planHoldPages(current *state, changed map[int][]clustermap.LegalHold, isSet bool) (*delta, error) {
	// A client takes the buckets of a changed page from that page, so those of feature level 1 must move there.
	changes, err := planBucketRecords(current, nil)
	if err != nil {
		return nil, err
	}
	changedSize, growth := 0, 0
	for _, index := range slices.Sorted(maps.Keys(changed)) {
		encoded, err := json.Marshal(changed[index])
		if err != nil {
			return nil, newInvalidError("encode legal holds: %v", err)
		}
		position, isPlanned := slices.BinarySearchFunc(changes.BucketPages, index, func(page bucketPage, index int) int { return page.Index - index })
		if !isPlanned {
			changes.BucketPages = slices.Insert(changes.BucketPages, position, current.getBucketPage(index))
		}
		page := &changes.BucketPages[position]
		changedSize, growth = changedSize+len(encoded), growth+len(encoded)-page.LegalHolds.Size
		page.Index, page.Version, page.LegalHolds = index, changes.Version, holdPage{changes.Version, len(encoded), changed[index]}
	}
	size := growth
	for index := range current.bucketPages {
		size += current.bucketPages[index].LegalHolds.Size
	}
	switch {
	case isSet && growth > 0 && size > maxLegalHoldsSize:
		return nil, newInvalidError("legal holds would take %d bytes, above the limit of %d", size, maxLegalHoldsSize)
	case changedSize > maxChangedLegalHoldsSize:
		return nil, newInvalidError("the change would rewrite %d bytes of legal holds, above the limit of %d; change fewer at once", changedSize, maxChangedLegalHoldsSize)
	}
	return changes, nil
}

// indexLegalHolds follows a change of the bucket pages.
func (s *state) indexLegalHolds() {
	var version uint64
	for index := range s.bucketPages {
		version = max(version, s.bucketPages[index].LegalHolds.Version)
	}
	if version == s.LegalHolds.GetVersion() {
		return
	}
	var holds []clustermap.LegalHold
	for index := range s.bucketPages {
		holds = append(holds, s.bucketPages[index].LegalHolds.Holds...)
	}
	s.LegalHolds = clustermap.NewLegalHolds(version, holds).WithPolicies(s.Buckets)
	s.LegalHoldCount = len(s.LegalHolds.List())
}

func (a *Agent) handleLegalHoldListing(accessKey string, request protocol.ListLegalHoldsRequest) (response protocol.MapResponse) {
	current, err := a.RefreshMap(context.Background())
	if err != nil {
		response.Status, response.Message = protocol.StatusUnavailable, err.Error()
		return response
	}
	prefix := string(request.Prefix)
	credential := current.Credentials[accessKey]
	mayDelete := request.IsForDelete && credential.Allows(clustermap.VerbDelete, request.Bucket, prefix)
	mayImport := !request.IsForDelete && !request.IsForPurge && credential.MayImport(request.Bucket, prefix)
	isAdmin := accessKey == "" || credential.Allows(clustermap.VerbAdmin, request.Bucket, prefix)
	if !isAdmin && !mayDelete && !mayImport {
		response = protocol.MapResponse{Status: protocol.StatusDenied, Message: ErrNotAdmin.Error()}
		if request.IsForDelete {
			response.Message = "the credential may not delete this prefix"
		}
		return response
	}
	for _, hold := range current.LegalHolds.List() {
		// A credential for "study-1" must not see the holds on "study-10".
		if (request.Bucket == "" || hold.Bucket == request.Bucket) && hold.Overlaps(nil, []string{prefix}) && hold.Overlaps(tile.Scope(credential.Prefix).Expand()) {
			if request.IsForDelete || !isAdmin {
				hold = clustermap.LegalHold{Bucket: hold.Bucket, Prefix: hold.Prefix, IsPartial: hold.IsPartial, Name: hold.Name}
			}
			response.LegalHolds = append(response.LegalHolds, hold)
		}
	}
	return response
}
