// Package feedrecord records the pages of a change feed for history.CheckFeed.
package feedrecord

import (
	"errors"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

// Reader is one reader of a feed. It starts again without a cursor when that has expired.
type Reader struct {
	Pages  []history.FeedPage
	cursor string
}

// ReadPage calls read with options and the reader's cursor, and records the page. It reports whether that is synced.
func (r *Reader) ReadPage(
	getTime func() time.Duration, options client.ChangeOptions, read func(client.ChangeOptions) (client.ChangePage, error),
) (isSynced bool, err error) {
	options.Cursor = r.cursor
	recorded := history.FeedPage{Call: getTime(), IsFirst: r.cursor == ""}
	page, err := read(options)
	if errors.Is(err, client.ErrCursorExpired) {
		r.cursor = ""
	}
	if err != nil {
		return false, err
	}
	recorded.Return, recorded.IsSynced = getTime(), !page.CompleteUntil.IsZero()
	for _, change := range page.Changes {
		converted := history.Change{Slide: change.Slide, Event: string(change.Event), IsPurge: change.IsPurge}
		for _, keys := range change.Ranges {
			converted.Ranges = append(converted.Ranges, history.KeyRange(keys))
		}
		recorded.Changes = append(recorded.Changes, converted)
	}
	r.Pages, r.cursor = append(r.Pages, recorded), page.Cursor
	return recorded.IsSynced, nil
}
