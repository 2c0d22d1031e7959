package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// UpdateFollower is for `import --follow`. It returns the stored record after request, or nil. A request is safe to repeat.
func (c *Client) UpdateFollower(ctx context.Context, request protocol.FollowerRequest) (*clustermap.Follower, error) {
	if clusterMap := c.maps.GetMap(); clusterMap == nil || !clusterMap.HasLevel(clustermap.Level3) {
		if _, err := c.requireLevel3(ctx, nil, "import --follow"); err != nil {
			return nil, err
		}
	}
	response, _, err := c.control.call(ctx, rpc.MethodUpdateFollower, request, true)
	if err != nil {
		return nil, fmt.Errorf("store the follower's state: %w", convertError(err))
	} else if response.Outcome == protocol.OutcomeNotFound {
		return nil, newNoSuchBucketError(request.Follower.Bucket)
	}
	return response.Follower, nil
}

// ListOrigins is for the S3 gateway and `import`. It returns the directories that followers copy into the directory prefix of bucket.
func (c *Client) ListOrigins(ctx context.Context, bucket, prefix string) (list protocol.OriginList, err error) {
	name := clustermap.FollowerName{Bucket: bucket, Prefix: prefix}
	stored, err := c.UpdateFollower(ctx, protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name}, ListsOrigins: true})
	// A control leader of an earlier release refuses the request, and stores no origins.
	if errors.Is(err, ErrInvalid) {
		return list, nil
	} else if stored == nil {
		return list, err
	}
	return protocol.OriginList{Origins: stored.Progress.Origins, Failover: stored.Failover}, nil
}

// CursorInfo is what `import --follow` needs to know of a cursor.
type CursorInfo struct {
	Identity protocol.FeedIdentity
	// IsListing means that the feed has more of the present slides.
	IsListing bool
	// ListingCursor lists the present slides from the first, and then continues with the changes after the cursor.
	ListingCursor string
}

// DescribeCursor takes the Cursor of a ChangePage, or an empty one.
func DescribeCursor(text string) (CursorInfo, error) {
	cursor, err := parseChangeCursor(text)
	info := CursorInfo{IsListing: cursor.Listing != nil}
	if err == nil && cursor.Position != nil {
		cursor.Listing = &slideListing{}
		info.Identity, info.ListingCursor = cursor.Position.Identity, cursor.encode()
	}
	return info, err
}

const pastCursorPrefix = CursorNow + "-"

// FormatPastCursor is for `import --follow`. Its page is empty, and has the cursor that CursorNow has stood for age ago, or the
// start of the feed if that is later. That is refused if the bucket is younger, or a forced recovery has run since.
// HasMore is false, so that a gateway does not extend the page.
// A gateway of version 3.0 refuses it as invalid.
func FormatPastCursor(age time.Duration) string { return pastCursorPrefix + age.String() }

func parsePastCursor(text string) (age time.Duration, isPast bool) {
	suffix, isPast := strings.CutPrefix(text, pastCursorPrefix)
	age, err := time.ParseDuration(suffix)
	return age, isPast && err == nil
}
