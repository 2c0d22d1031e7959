package s3

import (
	"context"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
)

// abandonedCreationStore opens an upload once its caller has closed the connection.
type abandonedCreationStore struct {
	*fakeStore
	closeCaller chan func()
	abortedIDs  chan string
}

func (s abandonedCreationStore) CreateUpload(ctx context.Context, _, _ string, _ client.Attributes) (string, error) {
	(<-s.closeCaller)()
	for router.GetWriteOptions(ctx).Caller.(*callerStream).socket.getState() != socketClosed {
		time.Sleep(time.Millisecond)
	}
	return "opened", nil
}

func (s abandonedCreationStore) AbortUpload(_ context.Context, _, _, uploadID string) error {
	s.abortedIDs <- uploadID
	return nil
}

func TestUploadIsAbortedIfNoAttemptCanLearnItsID(t *testing.T) {
	for header, expectedCount := range map[string]int{"user-agent: aws-cli/2.34.24": 1, "amz-sdk-invocation-id: call": 0} {
		store := abandonedCreationStore{newFakeStore(), make(chan func()), make(chan string, 1)}
		gateway := startGateway(t, Config{Client: store, Maps: store})
		socket := gateway.dial()
		writeText(t, socket, gateway.formatHead(adminKey, "POST", "/tiles/k?uploads", header, "content-length: 0"))
		store.closeCaller <- func() { _ = socket.Close() }
		requireNoError(t, gateway.server.Shutdown())
		checkEqual(t, "aborts after a request with "+header, len(store.abortedIDs), expectedCount)
	}
}
