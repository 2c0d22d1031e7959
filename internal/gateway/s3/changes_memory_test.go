package s3

import (
	"context"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/transport/protocol"
)

// backlogStore has a feed with one small change, and then one of largeSize bytes, which it holds until its gate opens.
type backlogStore struct {
	heldLookupStore
	largeSize int
}

func (s *backlogStore) ReadChanges(ctx context.Context, _ string, options client.ChangeOptions) (client.ChangePage, error) {
	switch {
	case options.Cursor == "end":
		return client.ChangePage{}, nil
	case options.IsPresentOnly && !protocol.HasSmallPage(ctx):
		return client.ChangePage{Changes: []client.Change{{Slide: "nested/"}}}, nil
	case protocol.HasSmallPage(ctx) && options.Cursor == "middle":
		return client.ChangePage{Cursor: "middle", HasMore: true}, nil
	case protocol.HasSmallPage(ctx):
		return client.ChangePage{Changes: []client.Change{{Slide: "small/"}}, Cursor: "middle", HasMore: true}, nil
	}
	s.waitForGate()
	return client.ChangePage{Changes: []client.Change{{Slide: strings.Repeat("l", s.largeSize)}}, Cursor: "end"}, nil
}

func startBacklogGateway(t *testing.T, largeSize int, maxCount int64) (*backlogStore, *testGateway) {
	store := &backlogStore{heldLookupStore: heldLookupStore{fakeStore: newFakeStore(), maxCount: maxCount}, largeSize: largeSize}
	store.gate, store.openGate = context.WithCancel(t.Context())
	return store, startGateway(t, Config{Client: store, Maps: store})
}

func TestFewLargeFeedPagesAreFetchedAtATime(t *testing.T) {
	t.Parallel()
	store, gateway := startBacklogGateway(t, 1, maxChangePageCount+1)
	responses := make(chan testResponse, store.maxCount)
	for range store.maxCount {
		socket := gateway.dial()
		writeText(t, socket, gateway.formatHead(adminKey, "GET", "/tiles?changes&cursor=start"))
		go func() { responses <- gateway.readResponse(socket, "GET") }()
	}
	first := <-responses
	checkEqual(t, "whether the first response is only the small page", strings.Contains(first.body, `"cursor":"middle"`), true)
	gateway.checkRequest("503 SlowDown", adminKey, "GET", "/tiles?changes&cursor=middle", "")
	gateway.checkRequest("200", adminKey, "GET", "/tiles?changes&cursor=end", "")
	gateway.checkRequest("200", adminKey, "GET", "/tiles?list-type=2&max-keys=1", "")
	present := gateway.checkRequest("200", adminKey, "GET", "/tiles?changes&present", "")
	checkEqual(t, "whether the present slides are whole", strings.Contains(present.body, `"nested/"`), true)
	store.openGate()
	for range maxChangePageCount {
		body := (<-responses).body
		checkEqual(t, "whether a page has both changes", strings.Contains(body, `"small/"`) && strings.Contains(body, `"l"`), true)
	}
}

func TestUnsentFeedPageCountsAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const size = 32 << 20 // The sockets' buffers hold less.
	store, gateway := startBacklogGateway(t, size, 0)
	store.openGate()
	socket := gateway.dial()
	writeText(t, socket, gateway.formatHead(adminKey, "GET", "/tiles?changes&cursor=start"))
	_, err := socket.Read(make([]byte, 1))
	requireNoError(t, err)
	checkEqual(t, "whether the page is counted", gateway.server.memory.getUsedSize() >= size, true)
}
