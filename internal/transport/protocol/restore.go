package protocol

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// The messages of this file need feature level 3.

// SelectionSlice is the selected tiles of a bucket in a range of routing keys. It goes to the shard of Start, which
// serves a first part of it.
type SelectionSlice struct {
	Bucket    string          `cbor:"1,keyasint"`
	Prefix    string          `cbor:"2,keyasint"`
	IsPartial bool            `cbor:"3,keyasint,omitempty"`
	Start     tile.RoutingKey `cbor:"4,keyasint,omitempty"`
	// End is empty for no bound.
	End tile.RoutingKey `cbor:"5,keyasint,omitempty"`
}

// GetSelection returns the keys that Prefix and IsPartial select.
func (s *SelectionSlice) GetSelection() tile.Selection {
	return tile.Selection{Prefix: s.Prefix, IsPartial: s.IsPartial}
}

// Encode returns the slices of a request of rpc.MethodListRetained.
func (s *SelectionSlice) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, s)} }

// Decode reads what Encode wrote.
func (s *SelectionSlice) Decode(reader *wire.Reader) { reader.CBOR(s) }

// RestoreRequest returns tiles to their state at a past time. It is fenced like a write.
type RestoreRequest struct {
	ID    RequestID
	Fence Fence
	RestoreArguments
}

// RestoreArguments is the part of a RestoreRequest that its attempts share.
type RestoreArguments struct {
	Slice SelectionSlice `cbor:"1,keyasint"`
	// AsOf is in Unix milliseconds. The changes of that millisecond are part of the restored state.
	AsOf     int64 `cbor:"2,keyasint"`
	IsDryRun bool  `cbor:"3,keyasint,omitempty"`
	// DefersMarkers returns the completion markers that need a put, in place of restoring them.
	DefersMarkers bool `cbor:"4,keyasint,omitempty"`
	// RepeatsMarker only puts the marker at Slice.Start again, if that has its past state.
	RepeatsMarker bool `cbor:"5,keyasint,omitempty"`
	// CompletesNoSlide restores the marker at Slice.Start without completing its slide.
	CompletesNoSlide bool `cbor:"6,keyasint,omitempty"`
	// AcceptsUnknown is false for a client of version 3, which gets RestoreLost in place of RestoreUnknown.
	AcceptsUnknown bool `cbor:"7,keyasint,omitempty"`
}

// Encode returns the request's slices.
func (r *RestoreRequest) Encode() [][]byte {
	return [][]byte{wire.AppendCBOR(r.Fence.Append(append([]byte(nil), r.ID[:]...)), r.RestoreArguments)}
}

// Decode reads what Encode wrote.
func (r *RestoreRequest) Decode(reader *wire.Reader) {
	copy(r.ID[:], reader.Raw(len(r.ID)))
	r.Fence = ReadFence(reader)
	reader.CBOR(&r.RestoreArguments)
}

// RestoreAction is what a restore does with a key that differs from its past state.
type RestoreAction string

// The actions. The last three leave the key as it is.
const (
	RestorePut    RestoreAction = "restore"
	RestoreDelete RestoreAction = "delete"
	// RestoreDenied means that a legal hold or a retention protects the present tile.
	RestoreDenied RestoreAction = "denied"
	// RestoreLost means that the past content no longer exists.
	RestoreLost RestoreAction = "lost"
	// RestoreUnknown means that the past state cannot be told, or that its content cannot be read now.
	RestoreUnknown RestoreAction = "unknown"
)

// RestoreChange is one key of a dry run.
type RestoreChange struct {
	Key    string        `cbor:"1,keyasint"`
	Action RestoreAction `cbor:"2,keyasint"`
}

// RestoreCounts has the number of keys for each RestoreAction.
type RestoreCounts struct {
	RestoredCount int `cbor:"1,keyasint,omitempty"`
	DeletedCount  int `cbor:"2,keyasint,omitempty"`
	DeniedCount   int `cbor:"3,keyasint,omitempty"`
	LostCount     int `cbor:"4,keyasint,omitempty"`
	UnknownCount  int `cbor:"5,keyasint,omitempty"`
	// MayLackPurgedTiles means that a purge may have erased tiles that selected keys had. No count has the absent ones.
	MayLackPurgedTiles bool `cbor:"6,keyasint,omitempty"`
}

// HasFailures reports whether a selected key may be left without its past state.
func (c RestoreCounts) HasFailures() bool { return c.CountFailures() > 0 || c.MayLackPurgedTiles }

// CountFailures returns the number of keys that stay as they are, although that may not be their past state.
func (c RestoreCounts) CountFailures() int { return c.DeniedCount + c.LostCount + c.UnknownCount }

// IsFailure reports whether RestoreCounts.CountFailures counts the action.
func (a RestoreAction) IsFailure() bool {
	return a == RestoreDenied || a == RestoreLost || a == RestoreUnknown
}

// Add adds other to the counts.
func (c *RestoreCounts) Add(other RestoreCounts) {
	c.RestoredCount, c.DeletedCount = c.RestoredCount+other.RestoredCount, c.DeletedCount+other.DeletedCount
	c.DeniedCount, c.LostCount = c.DeniedCount+other.DeniedCount, c.LostCount+other.LostCount
	c.UnknownCount, c.MayLackPurgedTiles = c.UnknownCount+other.UnknownCount, c.MayLackPurgedTiles || other.MayLackPurgedTiles
}

// AddAction counts one key.
func (c *RestoreCounts) AddAction(action RestoreAction) {
	switch action {
	case RestorePut:
		c.RestoredCount++
	case RestoreDelete:
		c.DeletedCount++
	case RestoreDenied:
		c.DeniedCount++
	case RestoreLost:
		c.LostCount++
	case RestoreUnknown:
		c.UnknownCount++
	}
}

// RestoreResponse answers a RestoreRequest.
type RestoreResponse struct {
	// Next is the Start of the rest of the slice, or empty.
	Next   tile.RoutingKey `cbor:"1,keyasint,omitempty"`
	Counts RestoreCounts   `cbor:"2,keyasint"`
	// DeferredMarkers has keys, which Counts leaves out.
	DeferredMarkers []string `cbor:"3,keyasint,omitempty"`
	// ChangedSlideMarkers has the marker keys of wholly selected slides that have changed after AsOf, and may be incomplete.
	ChangedSlideMarkers []string `cbor:"5,keyasint,omitempty"`
	// Changes is set only by a dry run.
	Changes []RestoreChange `cbor:"4,keyasint,omitempty"`
}

// Encode returns the response's slices.
func (r *RestoreResponse) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, r)} }

// Decode reads what Encode wrote.
func (r *RestoreResponse) Decode(reader *wire.Reader) { reader.CBOR(r) }

// RetainedSlide sums up the retained tiles of one slide or other directory.
type RetainedSlide struct {
	// Directory is the tiles' locality prefix.
	Directory string `cbor:"1,keyasint"`
	TileCount int64  `cbor:"2,keyasint"`
	Bytes     int64  `cbor:"3,keyasint"`
	// The tiles were deleted or overwritten from FirstChangeAt to LastChangeAt, in Unix milliseconds.
	FirstChangeAt int64 `cbor:"4,keyasint"`
	LastChangeAt  int64 `cbor:"5,keyasint"`
	// Changes divides these tiles, in the order of time. Beyond MaxRetainedChangeCount it omits the smallest of the earlier ones.
	// A leader of version 3 omits all.
	Changes []RetainedChange `cbor:"6,keyasint,omitempty"`
}

// Add adds other tiles of the same directory.
func (s *RetainedSlide) Add(other RetainedSlide) {
	s.TileCount, s.Bytes = s.TileCount+other.TileCount, s.Bytes+other.Bytes
	s.FirstChangeAt, s.LastChangeAt = min(s.FirstChangeAt, other.FirstChangeAt), max(s.LastChangeAt, other.LastChangeAt)
	for _, change := range other.Changes {
		s.addChange(change)
	}
}

// RetainedResponse answers rpc.MethodListRetained. The next one may continue its last slide.
type RetainedResponse struct {
	// Next is the Start of the rest of the slice, or empty.
	Next   tile.RoutingKey `cbor:"1,keyasint,omitempty"`
	Slides []RetainedSlide `cbor:"2,keyasint,omitempty"`
}

// Encode returns the response's slices.
func (r *RetainedResponse) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, r)} }

// Decode reads what Encode wrote.
func (r *RetainedResponse) Decode(reader *wire.Reader) { reader.CBOR(r) }

// ManifestRequest asks for the manifest that an upload has written to Key, if a live or a retained tile has it.
type ManifestRequest struct {
	Bucket   string `cbor:"1,keyasint"`
	Key      string `cbor:"2,keyasint"`
	UploadID string `cbor:"3,keyasint"`
}

// Encode returns the request's slices.
func (r *ManifestRequest) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, r)} }

// Decode reads what Encode wrote.
func (r *ManifestRequest) Decode(reader *wire.Reader) { reader.CBOR(r) }

// ManifestResponse answers a ManifestRequest.
type ManifestResponse struct {
	// Manifest is empty if no tile has it.
	Manifest []byte `cbor:"1,keyasint,omitempty"`
}

// Encode returns the response's slices.
func (r *ManifestResponse) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, r)} }

// Decode reads what Encode wrote.
func (r *ManifestResponse) Decode(reader *wire.Reader) { reader.CBOR(r) }
