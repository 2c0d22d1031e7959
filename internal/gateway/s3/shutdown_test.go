package s3

import (
	"io"
	"testing"
	"time"

	"stripeseal/client"
)

// delayedReadStore passes the handler of each read to its test.
type delayedReadStore struct {
	*fakeStore
	handlers chan func(*client.Result)
}

func (s delayedReadStore) StartReadFor(_, _, _ string, _ bool, handler func(*client.Result)) {
	s.handlers <- handler
}

func TestShutdownWaitsForDeferredReadUntilTimeout(t *testing.T) {
	for _, header := range []string{"connection: close", "connection: keep-alive"} {
		t.Run(header, func(t *testing.T) {
			t.Parallel()
			const timeout = 2 * time.Second
			store := delayedReadStore{newFakeStore(), make(chan func(*client.Result))}
			gateway := startGateway(t, Config{Client: store, Maps: store, Timeout: timeout})
			socket := gateway.dial()
			_, err := io.WriteString(socket, gateway.formatHead(adminKey, "GET", "/tiles/k", header))
			requireNoError(t, err)
			finishRead := <-store.handlers
			defer finishRead(&client.Result{})

			startedAt, result := time.Now(), make(chan error, 1)
			go func() { result <- gateway.server.Shutdown() }()
			select {
			case err := <-result:
				if elapsed := time.Since(startedAt); err == nil || elapsed < timeout {
					t.Fatalf("Shutdown returned %v after %v, expected an error after at least %v", err, elapsed, timeout)
				}
			case <-time.After(30 * time.Second):
				t.Fatal("Shutdown has not returned")
			}
			if count, err := socket.Read(make([]byte, 1)); err == nil {
				t.Errorf("read %d bytes, expected a closed connection", count)
			}
		})
	}
}
