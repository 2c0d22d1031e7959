package s3client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
)

// A Stripeseal gateway names the node that leads a slide. If that is one of the endpoints, it gets the slide's
// further requests, which saves their contents a hop. See docs/s3.md.

const (
	locateHeader = "x-stripeseal-locate"
	leaderHeader = "X-Stripeseal-Leader"
	// maxLeaderCount is the number of slides at which all their leaders are forgotten.
	maxLeaderCount = 4096
)

type slideKey struct{}

// WithSlide returns a context whose requests go to the leader of the keys from first to last, if those are of one slide.
func WithSlide(ctx context.Context, first, last string) context.Context {
	if tile.GetLocalityPrefix(first) != tile.GetLocalityPrefix(last) {
		return ctx
	}
	return context.WithValue(ctx, slideKey{}, first)
}

// leaderCache maps a locality prefix to the endpoint of its leader, or to nil. Its zero value is ready.
type leaderCache struct {
	mutex     sync.Mutex
	endpoints map[string]*endpoint
}

// findLeader returns nil unless the slide of ctx has a known leader that is not avoided.
func (b *Bucket) findLeader(ctx context.Context) *endpoint {
	key, hasSlide := ctx.Value(slideKey{}).(string)
	b.leaders.mutex.Lock()
	defer b.leaders.mutex.Unlock()
	leader := b.leaders.endpoints[tile.GetLocalityPrefix(key)]
	if !hasSlide || leader == nil || leader.avoidedUntil.Load() >= time.Now().UnixNano() {
		return nil
	}
	return leader
}

func requestLeaderHint(request *http.Request) {
	if key, hasSlide := request.Context().Value(slideKey{}).(string); hasSlide {
		request.Header.Set(locateHeader, url.PathEscape(key))
	}
}

func (b *Bucket) recordLeader(ctx context.Context, response *http.Response) {
	key, hasSlide := ctx.Value(slideKey{}).(string)
	if !hasSlide {
		return
	}
	_, address, _ := strings.Cut(response.Header.Get(leaderHeader), ", ")
	var leader *endpoint
	if index := slices.IndexFunc(b.endpoints, func(known *endpoint) bool { return known.url == address }); index >= 0 {
		leader = b.endpoints[index]
	}
	b.leaders.mutex.Lock()
	defer b.leaders.mutex.Unlock()
	if b.leaders.endpoints == nil || len(b.leaders.endpoints) >= maxLeaderCount {
		b.leaders.endpoints = map[string]*endpoint{}
	}
	b.leaders.endpoints[tile.GetLocalityPrefix(key)] = leader
}
