package s3

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
)

const (
	testBucket = "tiles"
	secretKey  = "secret"
	adminKey   = "admin"
	// scopedKey can read, list, write and delete under "own/" in testBucket.
	scopedKey = "scoped"
	writerKey = "writer"
)

// testGateway is a Server on a loopback port, on top of a fakeStore.
type testGateway struct {
	t       testing.TB
	server  *Server
	store   *fakeStore
	address string
	scheme  string
	// transport connects to address, whatever the host of the request.
	transport *http.Transport
}

func newFakeStore() *fakeStore {
	verbs := []clustermap.Verb{clustermap.VerbRead, clustermap.VerbList, clustermap.VerbWrite, clustermap.VerbDelete}
	store := &fakeStore{tiles: make(map[[2]string]client.Result)}
	store.clusterMap.Store(&clustermap.Map{
		Buckets: map[string]clustermap.Bucket{testBucket: {}},
		Shards:  []clustermap.Shard{{ID: 1}},
		Credentials: map[string]clustermap.Credential{
			adminKey:  {SecretKey: secretKey, Verbs: slices.Concat(verbs, []clustermap.Verb{clustermap.VerbAdmin})},
			scopedKey: {SecretKey: secretKey, Verbs: verbs, Bucket: testBucket, Prefix: "own/"},
			writerKey: {SecretKey: secretKey, Verbs: []clustermap.Verb{clustermap.VerbWrite}},
		},
	})
	return store
}

// startGateway uses a fakeStore unless config has a Client. A non-nil config.TLS gets a certificate.
func startGateway(t testing.TB, config Config) *testGateway {
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gateway := &testGateway{t: t, store: newFakeStore(), address: tcpListener.Addr().String(), scheme: "http"}
	gateway.transport = &http.Transport{
		DisableCompression: true, ExpectContinueTimeout: time.Minute,
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, gateway.address)
		},
	}
	if config.TLS != nil {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		config.TLS, gateway.scheme = certificateSource.TLS, "https"
		gateway.transport.TLSClientConfig = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
		gateway.transport.TLSClientConfig.ServerName = "example.com"
	}
	if config.Client == nil {
		config.Client, config.Maps = gateway.store, gateway.store
	}
	result := make(chan error)
	gateway.server = NewServer(config)
	go func() { result <- gateway.server.Serve(tcpListener) }()
	t.Cleanup(func() {
		gateway.transport.CloseIdleConnections()
		_ = tcpListener.Close() // A shutdown has closed it already.
		requireNoError(t, <-result)
	})
	return gateway
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *testGateway)) {
	t.Run("http", func(t *testing.T) { test(t, startGateway(t, Config{})) })
	t.Run("tls", func(t *testing.T) { test(t, startGateway(t, Config{TLS: &tls.Config{}})) })
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %.300s, expected %.300s", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

// formatHead returns a request's signed head. headers are "name: value" with lowercase names. An
// empty accessKey omits the signature.
func (g *testGateway) formatHead(accessKey, method, target string, headers ...string) string {
	path, query, _ := strings.Cut(target, "?")
	signed := sigv4.Request{Method: method}
	signed.Path, _ = url.PathUnescape(path)
	signed.Query, _ = appendQuery(nil, query)
	head := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\n", method, target, g.address)
	payloadHash := sigv4.UnsignedPayload
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "x-amz-content-sha256" {
			payloadHash = value
		} else {
			signed.Headers = append(signed.Headers, sigv4.Field{Name: name, Value: value})
			head += header + "\r\n"
		}
	}
	if accessKey != "" {
		timestamp, authorization := sigv4.NewSigner(accessKey, secretKey, "any").Sign(signed, g.address, payloadHash, time.Now())
		head += fmt.Sprintf("x-amz-date: %s\r\nx-amz-content-sha256: %s\r\nAuthorization: %s\r\n", timestamp, payloadHash, authorization)
	}
	return head + "\r\n"
}

func (g *testGateway) dial() net.Conn {
	socket, err := net.Dial("tcp", g.address)
	requireNoError(g.t, err)
	if g.scheme == "https" {
		socket = tls.Client(socket, g.transport.TLSClientConfig)
	}
	g.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

type testResponse struct {
	// outcome is the status, followed by the S3 error code if there is one.
	outcome string
	header  http.Header
	body    string
}

func (g *testGateway) readResponse(socket net.Conn, method string) testResponse {
	g.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(socket), &http.Request{Method: method})
	requireNoError(g.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(g.t, err)
	var failure apiError
	_ = xml.Unmarshal(body, &failure)
	return testResponse{strings.TrimSpace(fmt.Sprint(response.StatusCode, " ", failure.Code)), response.Header, string(body)}
}

// sendText writes all of text on a new connection before it reads the response.
func (g *testGateway) sendText(text string) testResponse {
	g.t.Helper()
	socket := g.dial()
	defer socket.Close()
	_, err := io.WriteString(socket, text)
	requireNoError(g.t, err)
	method, _, _ := strings.Cut(text, " ")
	return g.readResponse(socket, method)
}

// checkRequest sends a request and compares the outcome with expected.
func (g *testGateway) checkRequest(expected, accessKey, method, target, body string, headers ...string) testResponse {
	g.t.Helper()
	headers = append(slices.Clone(headers), fmt.Sprint("content-length: ", len(body)))
	response := g.sendText(g.formatHead(accessKey, method, target, headers...) + body)
	if response.outcome != expected {
		g.t.Errorf("%s %.100s %v = %s (%.300s), expected %s", method, target, headers, response.outcome, response.body, expected)
	}
	return response
}
