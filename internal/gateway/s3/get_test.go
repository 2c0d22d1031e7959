package s3

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
)

// dialReused returns a connection that has had one request.
func (g *testGateway) dialReused() net.Conn {
	socket := g.dial()
	checkEqual(g.t, "outcome of the first request", g.sendOn(socket, g.formatHead(adminKey, "HEAD", "/tiles")).outcome, "200")
	return socket
}

func (g *testGateway) sendOn(socket net.Conn, text string) testResponse {
	g.t.Helper()
	writeText(g.t, socket, text)
	method, _, _ := strings.Cut(text, " ")
	return g.readResponse(socket, method)
}

func writeText(t testing.TB, socket net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(socket, text)
	requireNoError(t, err)
}

// sendStartedGet returns once the store has been asked for the tile.
func (g *testGateway) sendStartedGet(t *testing.T, socket net.Conn, target string) {
	count := g.store.startedGetCount.Load()
	writeText(t, socket, g.formatHead(adminKey, "GET", target))
	waitUntil(t, "the get has started", func() bool { return g.store.startedGetCount.Load() > count })
}

func readBodyText(t *testing.T, reader *bufio.Reader) string {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(body)
}

func TestGetAnswersAlikeOnNewAndReusedConnections(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		etag := gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "content", "x-amz-meta-a: b", "cache-control: max-age=1").header.Get("ETag")
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/empty", "")
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", strings.Repeat("0123456789", fakeMaxTileSize/10))
		gateway.checkRequest("200", adminKey, "PUT", "/tiles?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
		socket := gateway.dialReused()
		for _, test := range []struct {
			outcome    string
			startCount int64
			text       string
		}{
			{"200", 1, gateway.formatHead(adminKey, "GET", "/tiles/k")},
			{"200", 1, gateway.formatHead(adminKey, "GET", "/tiles/empty", "content-length: 0")},
			{"200", 1, gateway.formatHead(adminKey, "GET", "/tiles/large")},
			{"200", 1, gateway.formatHead(adminKey, "GET", "/tiles/k?response-content-type=a%2Fb", "origin: http://viewer")},
			{"206", 1, gateway.formatHead(adminKey, "GET", "/tiles/k", "range: bytes=2-3")},
			{"416 InvalidRange", 1, gateway.formatHead(adminKey, "GET", "/tiles/k", "range: bytes=20-")},
			{"412 PreconditionFailed", 1, gateway.formatHead(adminKey, "GET", "/tiles/empty", "if-match: "+etag)},
			{"404 NoSuchKey", 1, gateway.formatHead(adminKey, "GET", "/tiles/absent", "origin: http://viewer")},
			{"403 AccessDenied", 0, gateway.formatHead("", "GET", "/tiles/k", "origin: http://viewer")},
			{"403 AccessDenied", 0, gateway.formatHead(scopedKey, "GET", "/tiles/k")},
			{"403 SignatureDoesNotMatch", 0, strings.Replace(gateway.formatHead(adminKey, "GET", "/tiles/x"), "/x", "/k", 1)},
			{"501 NotImplemented", 0, gateway.formatHead(adminKey, "GET", "/tiles/k?acl")},
			{"304", 1, gateway.formatHead(adminKey, "GET", "/tiles/k", "if-none-match: "+etag)},
			{"200", 2, gateway.formatHead(adminKey, "GET", "/tiles/large", "if-none-match: "+etag)},
			{"200", 1, gateway.formatHead(adminKey, "HEAD", "/tiles/k")},
			{"404", 1, gateway.formatHead(adminKey, "HEAD", "/tiles/absent")},
			{"200", 0, gateway.formatHead(adminKey, "GET", "/tiles?prefix=k")},
			{"404", 0, gateway.formatHead("", "GET", ExtraPathPrefix+"k")},
			{"200", 1, gateway.formatHead(adminKey, "GET", "/tiles/k", "connection: close")},
		} {
			expected, previousCount := gateway.sendText(test.text), gateway.store.startedGetCount.Load()
			actual := gateway.sendOn(socket, test.text)
			expected.header.Del("Date")
			actual.header.Del("Date")
			checkEqual(t, "outcome of "+test.text, actual.outcome, test.outcome)
			checkEqual(t, "headers of "+test.text, fmt.Sprint(actual.header), fmt.Sprint(expected.header))
			checkEqual(t, "body of "+test.text, actual.body, expected.body)
			checkEqual(t, "started gets of "+test.text, gateway.store.startedGetCount.Load()-previousCount, test.startCount)
		}
	})
}

func TestRequestsWaitForAnAsyncGet(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "old")
		socket := gateway.dialReused()
		reader := bufio.NewReader(socket)
		gateway.store.mutex.Lock()
		gateway.sendStartedGet(t, socket, "/tiles/k")
		writeText(t, socket, gateway.formatHead("", "GET", ExtraPathPrefix)+gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 3")+"new"+
			gateway.formatHead(adminKey, "GET", "/tiles/k"))
		time.Sleep(50 * time.Millisecond)
		gateway.store.mutex.Unlock()
		for _, expected := range []string{"old", "404 page not found\n", "", "new"} {
			checkEqual(t, "pipelined body", readBodyText(t, reader), expected)
		}

		gateway.store.mutex.Lock()
		gateway.sendStartedGet(t, socket, "/tiles/k")
		requireNoError(t, socket.(interface{ CloseWrite() error }).CloseWrite())
		time.Sleep(50 * time.Millisecond)
		gateway.store.mutex.Unlock()
		checkEqual(t, "body after the caller's end of stream", readBodyText(t, reader), "new")
	})
}

func TestPipelinedReadsGetOneResponseEachUntilTheLast(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "content")
		format := func(headers ...string) string { return gateway.formatHead(adminKey, "GET", "/tiles/k", headers...) }
		asHTTP10 := func(head string) string { return strings.Replace(head, "HTTP/1.1", "HTTP/1.0", 1) }
		for _, last := range []string{format("connection: close"), asHTTP10(format()), format("content-length: 4") + "body"} {
			socket := gateway.dial()
			writeText(t, socket, format()+asHTTP10(format("connection: keep-alive"))+format()+last)
			text, err := io.ReadAll(socket)
			requireNoError(t, err)
			for part, expected := range map[string]int{"HTTP/1.1 200": 4, "\r\n\r\ncontent": 4, "Connection: keep-alive": 1, "Connection: close": 1} {
				checkEqual(t, "count of "+part+" before the end of "+last, strings.Count(string(text), part), expected)
			}
		}
	})
}

func TestPartialHeadOnReusedConnectionTimesOut(t *testing.T) {
	gateway := startGateway(t, Config{Timeout: 300 * time.Millisecond})
	socket, head := gateway.dialReused(), gateway.formatHead(adminKey, "GET", "/tiles/k")
	checkEqual(t, "outcome of a whole head", gateway.sendOn(socket, head).outcome, "404 NoSuchKey")
	checkEqual(t, "outcome of a partial head", gateway.sendOn(socket, head[:len(head)-2]).outcome, "400 RequestTimeout")
}

// stallAsyncGet requests a tile of fakeMaxTileSize until the gateway holds memory for a response
// that the socket's buffers cannot take. It returns the number of requests.
func (g *testGateway) stallAsyncGet(t *testing.T, socket net.Conn) (count int) {
	for isStalled := false; !isStalled; count++ {
		g.sendStartedGet(t, socket, "/tiles/large")
		// A request behind a stalled response would never start.
		waitUntil(t, "the response has stalled or ended", func() bool {
			if g.store.finishedGetCount.Load() < g.store.startedGetCount.Load() {
				return false
			}
			isStalled = hasStalledHolder(&g.server.memory, stallTimeout/4)
			return isStalled || g.server.memory.getUsedSize() == 0
		})
	}
	return count
}

func TestSlowReaderOfAsyncGet(t *testing.T) {
	content := strings.Repeat("0123456789", fakeMaxTileSize/10)
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", content)
		socket := gateway.dialReused()
		reader := bufio.NewReader(socket)
		for range gateway.stallAsyncGet(t, socket) {
			checkEqual(t, "body after a stall", readBodyText(t, reader), content)
		}
	})
}

func TestTimeoutClosesTheConnectionOfAStalledReader(t *testing.T) {
	t.Parallel()
	for _, tlsConfig := range []*tls.Config{nil, {}} {
		gateway := startGateway(t, Config{Timeout: 5 * time.Second, TLS: tlsConfig})
		_, err := gateway.store.Put(context.Background(), testBucket, client.Tile{Key: "large", Data: make([]byte, fakeMaxTileSize)})
		requireNoError(t, err)
		// The responses exceed the socket's buffers, so one of them stalls permanently.
		requests := strings.Repeat(gateway.formatHead(adminKey, "GET", "/tiles/large"), 32)
		writeText(t, gateway.dial(), requests)
		waitUntil(t, "the timeout has closed the connection and freed its memory", func() bool {
			server := gateway.server
			return gateway.store.startedGetCount.Load() > 0 && server.http.GetOpenConnectionsCount() == 0 && server.memory.getUsedSize() == 0
		})
	}
}

func TestShutdownWaitsForAsyncGet(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "content")
	socket := gateway.dialReused()
	gateway.store.mutex.Lock()
	gateway.sendStartedGet(t, socket, "/tiles/k")
	time.AfterFunc(keepAliveGrace*3/2, gateway.store.mutex.Unlock)
	requireNoError(t, gateway.server.Shutdown())
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	checkEqual(t, "status", response.StatusCode, http.StatusOK)
	checkEqual(t, "whether the response closes the connection", response.Close, true)
}
