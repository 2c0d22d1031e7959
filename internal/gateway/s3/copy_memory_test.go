package s3

import (
	"testing"

	"stripeseal/client"
)

// A copy that held memory while it waited for more would count as stalled, and other copies would evict it.
func TestWaitingCopyHoldsNoMemory(t *testing.T) {
	t.Parallel()
	const limit = 2 * client.UploadMemory
	server, other := startGateway(t, Config{MemoryLimit: limit}).server, &fakeHolder{}
	checkEqual(t, "the first reservation is granted", server.memory.acquire(other, limit/2, limit, 0), true)
	waiter := &connection{}
	waiter.request = request{server: server, connection: waiter}
	waiter.waitCount.Store(-1) // It has no socket for getStallTime to examine.
	_, err := waiter.request.openSourceRange(copySource{}, &client.Info{Size: limit}, 0, limit)
	checkEqual[error](t, "error", err, errMemoryExhausted)
	checkEqual(t, "reserved size", server.memory.getUsedSize(), limit/2)
}
