package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A completion frees the parts that it omits. An abandoned one must not free a part that was uploaded after its
// caller gave up, although a part does not write the object's key:
//
//   - A completion writes a marker. A gateway's then looks for omitted parts after it has received its fence,
//     for every new fence. If there is one, it renews the upload's record for its caller, as an abort deletes it.
//   - A part renews that record, writes its own, and then looks for the marker. If there is one, it makes
//     the fences of the commits in flight stale.

// getMarkerKey returns the key of a part record that no listing of parts reaches.
func (u uploadRef) getMarkerKey() string { return u.getPieceKey(partRecordGroup, 0) }

// commitParts is commitUpload for a completion with parts.
func (c *Client) commitParts(ctx context.Context, upload uploadRef, target Tile, parts []Part) (Info, error) {
	if err := c.writeInternal(ctx, upload.getPieceBucket(), rpc.MethodWrite, []Tile{{Key: upload.getMarkerKey()}}); err != nil {
		return Info{}, err
	}
	// A retry, or another completion, must find this one.
	ctx = router.ChangeWriteOptions(ctx, func(options *router.WriteOptions) { options.IsUnrepeatable = true })
	// A local caller takes no fence after it has given up.
	if !router.HasCaller(ctx) {
		return c.commitUpload(ctx, upload, target)
	}
	var checkError error
	info, err := c.commitUpload(router.WithFenceCheck(ctx, func() error {
		checkError = c.checkOmittedParts(ctx, upload, parts)
		return checkError
	}), upload, target)
	if err != nil && checkError != nil {
		return Info{}, checkError
	}
	return info, err
}

// checkOmittedParts refuses a completion that omits a stored part, if a part has begun since its caller may have given up.
func (c *Client) checkOmittedParts(ctx context.Context, upload uploadRef, parts []Part) error {
	stored, err := c.ListParts(ctx, upload.bucket, upload.key, upload.id, 0, len(parts)+1)
	if err != nil || slices.EqualFunc(stored, parts, func(a, b Part) bool { return a.Number == b.Number && a.MD5 == b.MD5 }) {
		return err
	}
	record, err := c.readUpload(ctx, upload)
	if err != nil {
		return err
	}
	// Each renewal is a check of its own, and must not get the result of an earlier one.
	return c.renewUpload(router.WithStep(ctx, c.scheduler.Random()), upload, record.Attributes)
}

// confirmPart follows the write of a part's record. It returns ErrNoSuchUpload if the upload has ended without the part.
func (c *Client) confirmPart(ctx context.Context, upload uploadRef) error {
	var state protocol.UploadState
	// A credential that may only write can list the tiles of its upload, but not read them.
	markers, err := c.List(ctx, upload.getPieceBucket(), ListOptions{Prefix: upload.getMarkerKey(), Limit: 1})
	if len(markers.Tiles) > 0 {
		state, err = c.findCommit(ctx, upload)
	}
	if err == nil {
		_, err = c.readUpload(ctx, upload)
	}
	switch {
	case state.IsCommitted, errors.Is(err, ErrNoSuchUpload):
		return ErrNoSuchUpload
	case err != nil:
		return fmt.Errorf("%w: the part is stored, but its upload may have ended: %s", ErrUnknownOutcome, err.Error())
	}
	return nil
}

// findCommit reports whether the upload has written its key, once no commit in flight can succeed.
func (c *Client) findCommit(ctx context.Context, upload uploadRef) (protocol.UploadState, error) {
	state, _, err := c.queryUpload(ctx, upload, protocol.QueryCommit)
	if state.IsAnswered || err != nil && !errors.Is(err, ErrDenied) {
		return state, err
	}
	// The credential lacks write. This finds nothing unless it may read and delete the key.
	var object *manifest
	if err = c.fenceCommits(detachContext(ctx), upload); err == nil {
		object, err = c.findObject(ctx, upload)
	}
	if errors.Is(err, ErrDenied) {
		err = nil
	}
	return protocol.UploadState{IsCommitted: object != nil}, err
}
