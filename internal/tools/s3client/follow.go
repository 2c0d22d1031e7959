//go:build unix

package s3client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

// This file has the requests that only a follower sends, to a Stripeseal source.

// PrepareToFollow replaces DetectBatchReads for a source that is known to be Stripeseal. It also makes the read of an
// unreadable tile fail early, since a follower tries it again later, and its other copies wait meanwhile.
func (b *Bucket) PrepareToFollow() {
	b.hasBatchReads, b.objectErrorTimeout, b.batchRetryCount = true, 2*time.Second, 2
}

// IsStripeseal follows DetectBatchReads or PrepareToFollow.
func (b *Bucket) IsStripeseal() bool { return b.hasBatchReads }

// IsInvalid reports whether a request has failed with the status 400.
func IsInvalid(err error) bool { return getStatusCode(err) == http.StatusBadRequest }

// IsNotFound reports whether the store has answered 404.
func IsNotFound(err error) bool { return getStatusCode(err) == http.StatusNotFound }

// IsPermanent reports whether the source has refused a request for a reason that a repetition does not change.
func IsPermanent(err error) bool {
	return getStatusCode(err) != 0 && !isRetryable(err) || isMisconfigured(err)
}

// ReadChanges is that of client.Client, without ChangeOptions.Wait.
func (b *Bucket) ReadChanges(ctx context.Context, options client.ChangeOptions) (page client.ChangePage, err error) {
	query := url.Values{"changes": {""}, "prefix": {options.Prefix}}
	if options.Cursor != "" {
		query.Set("cursor", options.Cursor)
	}
	if options.IsSynced {
		query.Set("sync", "")
	}
	if options.IsPresentOnly {
		query.Set("present", "")
	}
	if options.PartitionCount > 1 {
		query.Set("partition", fmt.Sprint(options.PartitionIndex+1, "/", options.PartitionCount))
	}
	body, err := b.sendQuery(ctx, http.MethodGet, query, nil)
	if getStatusCode(err) == http.StatusGone {
		return page, expiredCursor{errors.Unwrap(err)}
	} else if err != nil {
		return page, err
	}
	if json.Unmarshal(body, &page) != nil || page.Cursor == "" {
		return page, newResponseError(&http.Response{StatusCode: http.StatusNotImplemented}, errors.New("the response is not a page of a change feed"))
	}
	return page, nil
}

// ListOrigins is that of client.Client. A source of an earlier release has none.
func (b *Bucket) ListOrigins(ctx context.Context, prefix string) (list protocol.OriginList, err error) {
	body, err := b.sendQuery(ctx, http.MethodGet, url.Values{"origins": {""}, "prefix": {prefix}}, nil)
	if getStatusCode(err) == http.StatusNotImplemented {
		return list, nil
	}
	if err == nil && json.Unmarshal(body, &list) != nil {
		err = errors.New("the response is not a list of origins")
	}
	return list, err
}

// expiredCursor is client.ErrCursorExpired with the source's message.
type expiredCursor struct{ error }

func (expiredCursor) Is(target error) bool { return target == client.ErrCursorExpired }

func (b *Bucket) sendQuery(ctx context.Context, method string, query url.Values, body []byte) ([]byte, error) {
	return sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
		return b.exchangeBodies(ctx, target, method, query.Encode(), body)
	})
}

// ListSlideRanges is that of client.Client.
func (b *Bucket) ListSlideRanges(ctx context.Context, ranges []tile.SlideRange) (page protocol.SlideRangePage, err error) {
	body, err := b.sendQuery(ctx, http.MethodPost, url.Values{"ranges": {""}}, wire.AppendCBOR(nil, ranges))
	if err != nil {
		return page, err
	}
	reader := wire.NewReader(body)
	if reader.CBOR(&page); reader.Err() != nil {
		return page, errors.New("the response is not a listing of ranges")
	}
	return page, nil
}
