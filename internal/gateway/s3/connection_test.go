package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		const tooLarge = "400 EntityTooLarge"
		head := gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 5000000000", "expect: 100-continue")
		checkEqual(t, "outcome without a body", gateway.sendText(head).outcome, tooLarge)
		// The body exceeds the socket buffers, so writing it succeeds only if the gateway discards it.
		gateway.checkRequest(tooLarge, adminKey, "PUT", "/tiles/k", strings.Repeat("a", 32<<20))
		head = gateway.formatHead(adminKey, "PUT", "/tiles/k", "transfer-encoding: chunked")
		chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", fakeMaxTileSize+1, strings.Repeat("a", fakeMaxTileSize+1))
		checkEqual(t, "outcome without a declared size", gateway.sendText(head+chunks).outcome, tooLarge)
		gateway.checkRequest("400 KeyTooLongError", adminKey, "PUT", "/tiles/"+strings.Repeat("a", 1025), "")
		checkEqual(t, "outcome of large headers", gateway.sendText(gateway.formatHead("", "GET", "/", "a: "+strings.Repeat("a", maxHeaderSize))).outcome,
			"400 RequestHeaderSectionTooLarge")
		gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "")
	})
}

func TestExpectContinue(t *testing.T) {
	gateway := startGateway(t, Config{})
	socket := gateway.dial()
	for _, step := range []struct{ text, outcome string }{
		{gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 3", "expect: 100-continue"), "100"},
		{"abc", "200"},
		// The next request on the connection is authenticated on its own.
		{gateway.formatHead("", "PUT", "/tiles/k", "content-length: 0"), "403 AccessDenied"},
	} {
		_, err := io.WriteString(socket, step.text)
		requireNoError(t, err)
		checkEqual(t, "outcome", gateway.readResponse(socket, "PUT").outcome, step.outcome)
	}
}

func TestIncompleteRequestsTimeOut(t *testing.T) {
	gateway := startGateway(t, Config{Timeout: 300 * time.Millisecond})
	head := gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 10")
	checkEqual(t, "outcome of a partial head", gateway.sendText(head[:30]).outcome, "400 RequestTimeout")
	checkEqual(t, "outcome of a partial body", gateway.sendText(head+"abc").outcome, "400 RequestTimeout")
	putCount, _ := gateway.store.getCounts()
	checkEqual(t, "put count", putCount, 0)
}

func TestExtraHandler(t *testing.T) {
	gateway := startGateway(t, Config{ExtraHandler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.Path)
	})})
	checkEqual(t, "body", gateway.checkRequest("200", "", "GET", "/_stripeseal/ready", "").body, "/_stripeseal/ready")
	checkEqual(t, "body", gateway.checkRequest("200", "", "GET", "/_stripeseal", "").body, "/_stripeseal")
	gateway.checkRequest("405 MethodNotAllowed", "", "GET", "/_stripeseal/ready", "body")
}
