package replication

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"stripeseal/internal/transport/rpc"
)

// A node that accepted the other layout would read the sender's journal position from the wrong bytes.
func TestBatchesWithAndWithoutRecipientRefuseEachOther(t *testing.T) {
	const versionWithoutRecipient = 1
	encoded := (&batch{sender: 1, recipient: 2}).encode()
	if encoded[0] == versionWithoutRecipient {
		t.Fatalf("a batch with a recipient has version %d", encoded[0])
	}
	var log bytes.Buffer
	host := &Host{config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}
	host.handleBatch(rpc.Request{Body: append([]byte{versionWithoutRecipient}, encoded[1:]...)})
	if expected := "version 1 is not supported"; !strings.Contains(log.String(), expected) {
		t.Errorf("log is %q, expected %q", log.String(), expected)
	}
}
