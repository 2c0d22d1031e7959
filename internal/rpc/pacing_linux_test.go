package rpc

import (
	"bytes"
	"testing"
	"time"
)

func TestPacedCallIsSlowInBothDirectionsAndDelaysNoOtherCall(t *testing.T) {
	const methodUpload, methodDownload, size = 42 | Bulk, 43 | Bulk, 4 << 20
	content := bytes.Repeat([]byte{7}, size)
	node, caller := startNode(t, Config{}), startNode(t, Config{})
	node.Handle(methodUpload, func(Request) ([][]byte, error) { return nil, nil })
	node.Handle(methodDownload, func(Request) ([][]byte, error) { return [][]byte{content}, nil })
	for method, body := range map[Method][]byte{methodUpload: content, methodDownload: nil} {
		startTime := time.Now()
		response, err := caller.Call(WithPacing(t.Context(), size), node.GetAddress(), method, testTimeout, body)
		if err != nil || len(body)+len(response) != size {
			t.Fatalf("method %d returned %d bytes and %v", method, len(response), err)
		}
		// The kernel does not pace the first ten packets, of up to 64 KiB.
		if elapsed := time.Since(startTime); elapsed < time.Second/2 {
			t.Errorf("method %d moved one second's bytes in %v", method, elapsed)
		}
	}

	// At the minimum rate, this call would exceed its timeout on the paced connection.
	if _, err := caller.Call(WithPacing(t.Context(), minPacingRate), node.GetAddress(), methodNodeEcho, testTimeout); err != nil {
		t.Fatal(err)
	}
	if _, err := caller.Call(t.Context(), node.GetAddress(), methodUpload, testTimeout, make([]byte, 48*minPacingRate)); err != nil {
		t.Errorf("a call without pacing failed: %v", err)
	}
}
