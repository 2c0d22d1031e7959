package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// ErrCursorExpired means that the feed cannot continue from a cursor: that is too old, of another cluster or bucket,
// or from before a forced recovery. Start again without one.
var ErrCursorExpired = errors.New("the change feed cannot continue")

// CursorNow is the cursor that skips the present slides.
const CursorNow = "now"

// Event is the state of a slide after a change.
type Event string

// The events.
const (
	// EventChanged means that the slide has changed, and is not known to be complete.
	EventChanged Event = "changed"
	// EventCompleted means that the last change of the slide was the put of its marker, SLIDE/_SUCCESS.
	EventCompleted Event = "completed"
	// EventDeleted means that the slide has no tile left. It says nothing about the slides in its subdirectories.
	EventDeleted Event = "deleted"
)

// KeyRange is the keys from First through Last. An empty bound is open.
type KeyRange = protocol.KeyRange

// Change sums up one or more changes of a slide.
type Change struct {
	// Slide is a directory with its final slash, or empty for the keys without a directory.
	Slide string    `json:"slide"`
	Event Event     `json:"event"`
	Time  time.Time `json:"time"`
	// Ranges has every changed key of the slide. If it is empty, any of them may have changed.
	Ranges []KeyRange `json:"ranges,omitempty"`
	// IsPurge means that slides at any depth under Slide were deleted, and that their names are gone, as after a purge.
	IsPurge bool `json:"purged,omitempty"`
}

// ChangeOptions selects a part of a bucket's change feed.
type ChangeOptions struct {
	// Cursor is that of a ChangePage, or CursorNow. Without one, the feed starts with the present slides.
	Cursor string
	// Prefix selects the changes of the keys that start with it.
	Prefix string
	// PartitionIndex, from 0, selects one of PartitionCount disjoint sets of slides. A PartitionCount of 0 selects all.
	PartitionIndex, PartitionCount int
	// Wait is how long a page waits for its first change.
	Wait time.Duration
	// IsSynced asks for ChangePage.CompleteUntil. That costs a request to every shard.
	IsSynced bool
	// IsPresentOnly ends the feed after the present slides, so that each slide occurs once, with its state at the time.
	// The last cursor continues with the changes since the first page, without this option.
	IsPresentOnly bool
	// Scope is the scope of a gateway's caller. A dialed Client always has that of its credential.
	Scope string
}

// ChangePage is consecutive changes of a bucket.
type ChangePage struct {
	Changes []Change `json:"changes"`
	// StartCursor is set only in the page of a call without a cursor, and repeats it. Save it before processing the page:
	// another call without a cursor would miss the deletes of the processed slides.
	StartCursor string `json:"start_cursor,omitempty"`
	// Cursor continues after Changes. Save it once they are processed.
	Cursor string `json:"cursor"`
	// HasMore is false if the page has reached the end of the feed.
	HasMore bool `json:"has_more"`
	// CompleteUntil, unless zero, is a time shortly before the end of the call. This page and the earlier ones have every
	// change that was acknowledged by then, or before the call. It is zero if HasMore, or if a shard is unavailable.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
}

// changeCursor is the content of a ChangePage.Cursor.
type changeCursor struct {
	Position *protocol.FeedPosition `cbor:"1,keyasint"`
	// Listing is nil once the present slides have been listed.
	Listing *slideListing `cbor:"2,keyasint,omitempty"`
}

// encode returns the unpadded base64url of the cursor's CBOR and its checksum.
func (c *changeCursor) encode() string {
	content := wire.AppendCBOR(nil, c)
	return base64.RawURLEncoding.EncodeToString(wire.AppendUint32(content, wire.Checksum(content)))
}

func parseChangeCursor(text string) (cursor changeCursor, err error) {
	switch text {
	case "":
		return changeCursor{Listing: &slideListing{}}, nil
	case CursorNow:
		return cursor, nil
	}
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(decoded)
	if reader.StrictCBOR(&cursor); err != nil || reader.Err() != nil || cursor.Position == nil || cursor.encode() != text {
		return cursor, fmt.Errorf("%w: cursor %.40q is not one that the change feed has returned", ErrInvalid, text)
	}
	return cursor, nil
}

func (o *ChangeOptions) validate(bucket string) error {
	switch {
	case o.Wait < 0:
		return fmt.Errorf("%w: Wait %v is negative", ErrInvalid, o.Wait)
	case o.PartitionCount < 0 || o.PartitionIndex < 0 || o.PartitionIndex >= max(o.PartitionCount, 1):
		return fmt.Errorf("%w: PartitionIndex %d is not from 0 to below PartitionCount %d", ErrInvalid, o.PartitionIndex, o.PartitionCount)
	}
	return errors.Join(validateBucketName(bucket), validatePrefix(bucket, o.Prefix))
}

// ReadChanges returns one page of the change feed of bucket. The feed has every acknowledged change of the keys that the
// credential may list, at least once. A put that a concurrent delete hides from every read is no change. A page may be empty.
func (c *Client) ReadChanges(ctx context.Context, bucket string, options ChangeOptions) (ChangePage, error) {
	age, isPast := parsePastCursor(options.Cursor)
	if isPast {
		options.Cursor = CursorNow
	}
	cursor, err := parseChangeCursor(options.Cursor)
	if err = errors.Join(err, options.validate(bucket)); err != nil {
		return ChangePage{}, err
	} else if options.IsPresentOnly && cursor.Listing == nil {
		return ChangePage{}, fmt.Errorf("%w: the cursor is past the present slides, and only those are selected", ErrInvalid)
	}
	request := protocol.ReadChangesRequest{IsSynced: options.IsSynced, IsSmallPage: protocol.HasSmallPage(ctx), Filter: protocol.ChangeFilter{
		Bucket: bucket, Prefix: options.Prefix, Scope: tile.Scope(options.Scope),
		PartitionIndex: options.PartitionIndex, PartitionCount: options.PartitionCount,
	}}
	if isPast {
		request.Age, request.IsPositionOnly = age, true
		response, err := c.readChangeLog(ctx, request)
		return ChangePage{Changes: []Change{}, Cursor: (&changeCursor{Position: &response.Next}).encode()}, err
	}
	var changes protocol.Changes
	startCursor := ""
	for startedAt := c.scheduler.Now(); ; {
		getRemainingWait := func() time.Duration { return options.Wait - (c.scheduler.Now() - startedAt) }
		if request.From, request.IsPositionOnly, request.Wait = cursor.Position, cursor.Listing != nil, 0; len(changes) == 0 {
			request.Wait = min(max(getRemainingWait(), 0), protocol.MaxChangeWait)
		}
		response, err := c.readChangeLog(ctx, request)
		if options.Cursor == "" && cursor.Position == nil {
			startCursor = (&changeCursor{Position: &response.Next, Listing: cursor.Listing}).encode()
		}
		if err == nil && request.IsPositionOnly {
			request.Filter.Scope, response.HasMore = response.Scope, true
			response.Changes, cursor.Listing, err = c.listSlides(ctx, request.Filter, *cursor.Listing)
		}
		if err != nil {
			return ChangePage{}, err
		}
		cursor.Position, changes = &response.Next, append(changes, response.Changes...)
		if options.IsPresentOnly {
			response.HasMore = cursor.Listing != nil
			return newChangePage(changes, startCursor, &cursor, &response), nil
		}
		// The last page of the present slides continues with the log, which alone tells whether the feed has more.
		hasEndedListing, isFull := request.IsPositionOnly && cursor.Listing == nil, request.IsSmallPage && response.HasMore
		if !hasEndedListing && (len(changes) > 0 || isFull || getRemainingWait() <= 0) {
			return newChangePage(changes, startCursor, &cursor, &response), nil
		}
	}
}

func newChangePage(changes protocol.Changes, startCursor string, cursor *changeCursor, last *protocol.ReadChangesResponse) ChangePage {
	events := [...]Event{
		protocol.EventChanged: EventChanged, protocol.EventCompleted: EventCompleted,
		protocol.EventDeleted: EventDeleted, protocol.EventPurged: EventChanged,
	}
	page := ChangePage{Changes: make([]Change, len(changes)), StartCursor: startCursor, Cursor: cursor.encode(), HasMore: last.HasMore}
	for index, change := range changes {
		page.Changes[index] = Change{
			Slide: change.Slide, Event: events[change.Event], Time: time.UnixMilli(change.Time).UTC(),
			Ranges: change.Ranges, IsPurge: change.Event == protocol.EventPurged,
		}
	}
	if last.CompleteUntil != 0 {
		page.CompleteUntil = time.UnixMilli(last.CompleteUntil).UTC()
	}
	return page
}

func (c *Client) readChangeLog(ctx context.Context, request protocol.ReadChangesRequest) (response protocol.ReadChangesResponse, err error) {
	err = c.runWithMap(ctx, request.Filter.Bucket, func(clusterMap *clustermap.Map) error {
		if _, err := c.requireLevel3(ctx, clusterMap, "the change feed"); err != nil {
			return err
		}
		shard := clusterMap.GetChangeLogShard()
		// The attempt after a failover waits again.
		reader, err := c.router.Call(ctx, shard, rpc.MethodReadChanges, c.timeout+2*request.Wait, wire.AppendCBOR(nil, &request))
		if err != nil {
			return convertError(err)
		}
		if reader.CBOR(&response); reader.Err() != nil {
			return newMalformedResponseError(shard)
		} else if response.Refusal != "" {
			return fmt.Errorf("%w: %s", ErrCursorExpired, response.Refusal)
		}
		return nil
	})
	return response, err
}

// FollowChanges yields the pages of the change feed from options.Cursor on, and waits for further ones. It retries for
// as long as the cluster is unavailable. It ends after yielding any other error, such as that of ctx. An idle feed yields
// an empty page after each options.Wait, by default 30 seconds. Save its cursor too, so that it does not become too old.
// The first page does not wait, so that a reader without a cursor gets one at once. For that reader it is empty, and has
// the StartCursor of the next.
func (c *Client) FollowChanges(ctx context.Context, bucket string, options ChangeOptions) iter.Seq2[ChangePage, error] {
	const defaultWait, retryDelay = 30 * time.Second, 500 * time.Millisecond
	if options.Wait == 0 {
		options.Wait = defaultWait
	}
	return func(yield func(ChangePage, error) bool) {
		next := options
		for next.Wait = 0; ; {
			page, err := c.ReadChanges(ctx, bucket, next)
			if errors.Is(err, ErrRefused) && ctx.Err() == nil {
				c.sleep(ctx, retryDelay)
				continue
			}
			if page.StartCursor != "" && len(page.Changes) > 0 && !yield(ChangePage{Cursor: page.StartCursor, HasMore: true}, nil) {
				return
			}
			if !yield(page, err) || err != nil || options.IsPresentOnly && !page.HasMore {
				return
			}
			next.Cursor, next.Wait = page.Cursor, options.Wait
		}
	}
}
