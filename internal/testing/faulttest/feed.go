package faulttest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

const feedRequestInterval = 100 * time.Millisecond

func (c *caller) runFeedStep() {
	c.readFeedPage(client.ChangeOptions{Wait: time.Duration(c.random.IntN(2)) * time.Second, IsSynced: c.random.IntN(4) == 0})
}

// readFeedPage records one page of the change feed, and reports whether it is synced. No cursor may expire.
func (s *session) readFeedPage(options client.ChangeOptions) bool {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	isSynced, err := s.feed.ReadPage(s.recorder.getTime, options, func(options client.ChangeOptions) (client.ChangePage, error) {
		return s.client.ReadChanges(ctx, s.bucket, options)
	})
	if classifyError(err) == history.Unexpected && !strings.Contains(err.Error(), "needs feature level 3") {
		s.recorder.addFailure(fmt.Errorf("read the change feed: %w", err))
	}
	return isSynced
}

// readFeedToEnd does nothing unless the workload has read a page.
func (s *session) readFeedToEnd() {
	deadline := time.Now().Add(recoveryTimeout)
	for len(s.feed.Pages) > 0 && !s.readFeedPage(client.ChangeOptions{IsSynced: true}) {
		if time.Sleep(feedRequestInterval); time.Now().After(deadline) {
			s.recorder.addFailure(errors.New("the change feed has returned no synced page at the end"))
			return
		}
	}
}
