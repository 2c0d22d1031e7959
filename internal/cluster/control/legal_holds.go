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

// holdChanges has the new holds of pages, by the index of the page.
type holdChanges map[int][]clustermap.LegalHold

// findHold returns the index of the page of hold, and its position there. It first copies that page from current if c lacks it.
func (c holdChanges) findHold(current *state, hold clustermap.LegalHold) (index, position int, exists bool) {
	index = clustermap.GetBucketPage(hold.Bucket + "/" + hold.Prefix)
	if _, isCopied := c[index]; !isCopied {
		c[index] = slices.Clone(current.getBucketPage(index).LegalHolds.Holds)
	}
	position, exists = slices.BinarySearchFunc(c[index], hold, clustermap.CompareLegalHolds)
	return index, position, exists
}

// planLegalHolds sets or releases the holds of request. Setting an existing hold keeps its record.
func planLegalHolds(current *state, request *protocol.BucketRequest, now time.Time) (*delta, error) {
	if count := len(request.LegalHolds); count == 0 || count > protocol.MaxChangedLegalHoldCount {
		return nil, newInvalidError("the request has %d legal holds, expected 1 to %d", count, protocol.MaxChangedLegalHoldCount)
	}
	changed := holdChanges{}
	for _, hold := range request.LegalHolds {
		if err := validateLegalHold(hold); err != nil {
			return nil, err
		}
		hold.Bucket, hold.SetAt, hold.Version = request.Name, now.UTC().Truncate(time.Second), current.newDelta().Version
		hold.Name, hold.Reason = strings.TrimSpace(hold.Name), strings.TrimSpace(hold.Reason)
		hold.RestorableFrom, hold.ReleasedAt = findRestorableFrom(current, &hold, now), 0
		index, position, exists := changed.findHold(current, hold)
		holds := changed[index]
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

// planHoldPages replaces the holds of the pages in changed. isSet applies maxLegalHoldsSize.
func planHoldPages(current *state, changed holdChanges, isSet bool) (*delta, error) {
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
