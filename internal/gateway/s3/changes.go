package s3

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/transport/protocol"
)

const (
	changesParameter = "changes"
	// maxChangeWait is below the idle timeout of common proxies. A longer wait is shortened to it.
	maxChangeWait = 50 * time.Second
	// changePageMemory covers a page that is not small: received, decoded and formatted.
	changePageMemory = 32 << 20
	// maxChangePageCount such pages of the log, and as many of present slides, are fetched at a time, so that a busy
	// feed leaves work memory for listings.
	maxChangePageCount = 4
)

var errTooManyFeedReaders = newError(http.StatusServiceUnavailable, "SlowDown", "too many readers are catching up with the change feed")

var changesParameters = []string{"cursor", "prefix", "wait", "partition", "sync", "present"}

// readChanges serves the change feed. See docs/change-feed.md.
func (r *request) readChanges() error {
	options, err := parseChangeOptions(r.Query)
	if err != nil {
		return err
	}
	filter := protocol.ChangeFilter{Prefix: options.Prefix, Scope: tile.Scope(r.scope.Prefix)}
	if err := r.checkScope(clustermap.VerbList, r.bucket, filter.GetFirstKey()); err != nil {
		return err
	}
	options.Scope = r.scope.Prefix
	access, startCursor := r.getCredentialAccess(), ""
	// Short waits let a shutdown and a revocation end the request.
	for deadline := time.Now().Add(options.Wait); ; {
		options.Wait = min(max(time.Until(deadline), 0), protocol.MaxChangeWait)
		page, err := r.server.store.ReadChanges(protocol.WithSmallPage(r.connection.ctx), r.bucket, options)
		if startCursor = cmp.Or(startCursor, page.StartCursor); err == nil && page.HasMore {
			page, err = r.extendChangePage(page, options)
		}
		if err == nil {
			err = access.checkValidity()
		}
		if err != nil {
			return err
		}
		if len(page.Changes) > 0 || options.IsPresentOnly || !time.Now().Before(deadline) || r.server.isShuttingDown.Load() {
			page.StartCursor = startCursor
			return r.writeJSON(page)
		}
		r.connection.releaseWorkMemory()
		options.Cursor = page.Cursor
	}
}

// extendChangePage appends the next page to a small one. If that is refused, a small page that has advanced the cursor
// is the result, so that an overload wastes no scan.
func (r *request) extendChangePage(small client.ChangePage, options client.ChangeOptions) (client.ChangePage, error) {
	hasAdvanced := small.Cursor != options.Cursor
	options.Cursor, options.Wait = small.Cursor, 0
	page, err := r.readLargeChangePage(options)
	if hasAdvanced && (errors.Is(err, errTooManyFeedReaders) || errors.Is(err, client.ErrOverloaded)) {
		return small, nil
	}
	page.Changes = append(small.Changes, page.Changes...)
	return page, err
}

// readLargeChangePage reserves work memory for its result.
func (r *request) readLargeChangePage(options client.ChangeOptions) (none client.ChangePage, _ error) {
	slots := r.server.changePages
	if options.IsPresentOnly {
		slots = r.server.presentPages // Those do not wait for the leader of the log to scan it.
	}
	if !slots.Acquire(r.connection.ctx, 1, reserveTimeout) {
		return none, errTooManyFeedReaders
	}
	defer slots.Release(1)
	if err := r.connection.reserveWorkMemory(changePageMemory, reserveTimeout); err != nil {
		return none, err
	}
	return r.server.store.ReadChanges(r.connection.ctx, r.bucket, options)
}

func parseChangeOptions(query sigv4.Fields) (client.ChangeOptions, error) {
	options := client.ChangeOptions{
		Cursor: query.Get("cursor"), Prefix: query.Get("prefix"), IsSynced: query.Has("sync"), IsPresentOnly: query.Has("present"),
	}
	if text, isPresent := query.Lookup("wait"); isPresent {
		seconds, err := strconv.ParseFloat(text, 64)
		if err != nil || !(seconds >= 0) {
			return options, newBadRequest("InvalidArgument", "wait is %.40q, expected a number of seconds from 0 on", text)
		}
		options.Wait = time.Duration(min(seconds, maxChangeWait.Seconds()) * float64(time.Second))
	}
	if text, isPresent := query.Lookup("partition"); isPresent {
		var isValid bool
		if options.PartitionIndex, options.PartitionCount, isValid = protocol.ParsePartition(text); !isValid {
			return options, newBadRequest("InvalidArgument", "partition is %.40q, expected NUMBER/COUNT, with NUMBER from 1 to COUNT", text)
		}
	}
	return options, nil
}
