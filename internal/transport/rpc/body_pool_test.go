package rpc

import "testing"

func TestOnlyBulkRequestsReuseBodies(t *testing.T) {
	defer requestBodies.dropUnused()
	request := frameHeader{kind: frameRequest, method: Bulk, size: 2<<20 + 100}
	first := allocateBody(request)
	RecycleBody(first)
	for _, other := range []frameHeader{{kind: frameRequest, size: request.size}, {kind: frameResponse, method: Bulk, size: request.size}} {
		if body := allocateBody(other); &body[0] == &first[0] {
			t.Errorf("frame %+v got a pooled body", other)
		}
	}
	request.size = 3 << 19
	if body := allocateBody(request); &body[0] != &first[0] || len(body) != request.size {
		t.Errorf("a request of the same size class got another body, of %d bytes", len(body))
	}
	if body := allocateBody(request); &body[0] == &first[0] {
		t.Error("one body was handed out twice")
	}
}

func TestBodyPoolIsBounded(t *testing.T) {
	defer requestBodies.dropUnused()
	for range 8 {
		RecycleBody(make([]byte, 32<<20, getBodyCapacity(32<<20)))
	}
	if size := requestBodies.unusedBytes; size == 0 || size > maxPooledBytes {
		t.Errorf("the pool holds %d bytes, expected 1 to %d", size, maxPooledBytes)
	}
}
