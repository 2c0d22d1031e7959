package shard_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// readFeed returns the slides of the changes from cursor to the end of the feed, and the cursor there. With
// usesSmallPages, it reads as a gateway does.
func (m *model) readFeed(cursor string, usesSmallPages bool) (slides []string, _ string, _ error) {
	for isSmall := usesSmallPages; ; isSmall = usesSmallPages && !isSmall {
		ctx := context.Background()
		if isSmall {
			ctx = protocol.WithSmallPage(ctx)
		}
		page, err := m.client.ReadChanges(ctx, simcluster.Bucket, client.ChangeOptions{Cursor: cursor, IsSynced: true})
		size := 0
		for _, change := range page.Changes {
			slides, size = append(slides, change.Slide), size+len(change.Slide)
		}
		if isSmall && size > protocol.SmallPageSize {
			m.Fatalf("a small page has %d bytes of names, expected at most %d", size, protocol.SmallPageSize)
		}
		if cursor = page.Cursor; err != nil || !page.HasMore {
			return slides, cursor, err
		}
	}
}

// createFeedBacklog returns the cursors before and after the changes of slideCount slides with long names.
func (m *model) createFeedBacklog(slideCount int) (start, end string) {
	m.Sleep(time.Second)
	_, start, err := m.readFeed(client.CursorNow, false)
	m.Require(err)
	for index := range slideCount {
		m.put(m.newTile(fmt.Sprintf("%d-%s/tile", index, strings.Repeat("s", 900)), 10))
	}
	_, end, err = m.readFeed(start, false)
	m.Require(err)
	return start, end
}

func TestSmallPagesOmitNoChange(t *testing.T) {
	const slideCount = 100
	runModel(t, simcluster.Options{}, func(m *model) {
		start, _ := m.createFeedBacklog(slideCount)
		m.put(m.newTile("0-parent/1/tile", 10), m.newTile("0-parent/1/_SUCCESS", 0), m.newTile("0-parent/2/_SUCCESS", 0))
		for _, cursor := range []string{start, ""} {
			expected, _, err := m.readFeed(cursor, false)
			actual, _, smallErr := m.readFeed(cursor, true)
			if m.Require(errors.Join(err, smallErr)); !slices.Equal(actual, expected) || len(actual) < slideCount {
				m.Fatalf("small pages from cursor %q have %d changes, expected the same %d as other pages", cursor, len(actual), len(expected))
			}
		}
	})
}

// The test holds the slots, since a scan takes no simulated time.
func TestBusyFeedRefusesOnlyTheReadersThatCatchUp(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		start, end := m.createFeedBacklog(400)
		for _, machine := range m.Machines {
			slots := machine.Node.Shards.GetFeedSlots()
			slots.LongScans.Acquire(context.Background(), 1, 0)
			slots.Descriptions.Acquire(context.Background(), 1, 0)
		}
		m.put(m.newTile("last/tile", 10))
		for _, cursor := range []string{start, ""} {
			if _, _, err := m.readFeed(cursor, false); !errors.Is(err, client.ErrOverloaded) {
				m.Fatalf("the read from cursor %q has error %v, expected ErrOverloaded", cursor, err)
			}
		}
		options := client.ChangeOptions{Prefix: "last/", IsPresentOnly: true}
		if page, err := m.client.ReadChanges(protocol.WithSmallPage(context.Background()), simcluster.Bucket, options); err != nil || len(page.Changes) != 1 || page.HasMore {
			m.Fatalf("the query of one slide has the page %+v and error %v, expected only that slide", page, err)
		}
		if page, err := m.client.ReadChanges(context.Background(), simcluster.Bucket, client.ChangeOptions{Cursor: start, Prefix: "last/", IsSynced: true}); err != nil || len(page.Changes) != 1 {
			m.Fatalf("the reader with a prefix has the page %+v and error %v, expected the last slide", page, err)
		}
		if slides, _, err := m.readFeed(end, false); err != nil || !slices.Equal(slides, []string{"last/"}) {
			m.Fatalf("the read near the end has the slides %q and error %v, expected the last one", slides, err)
		}
	})
}

func TestBusyCatalogRefusesListingsAndServesPuts(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		for _, machine := range m.Machines {
			machine.Node.Shards.HoldCatalogScans()
		}
		m.put(m.newTile("slide/tile", 10))
		if _, err := m.client.List(context.Background(), simcluster.Bucket, client.ListOptions{}); !errors.Is(err, client.ErrOverloaded) {
			m.Fatalf("the listing has error %v, expected ErrOverloaded", err)
		}
	})
}
