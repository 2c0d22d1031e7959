package s3

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
)

// stallingStore runs onPut before each put.
type stallingStore struct {
	*fakeStore
	onPut func(key string)
}

func (s *stallingStore) Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error) {
	s.onPut(tile.Key)
	return s.fakeStore.Put(ctx, bucket, tile)
}

// serveTimedPuts serves one connection. Each put calls stall, and then sends the timing of its caller.
func serveTimedPuts(t *testing.T, stall func(key string)) (*testGateway, net.Conn, <-chan router.CallerTiming) {
	store, timings := &stallingStore{fakeStore: newFakeStore()}, make(chan router.CallerTiming, 2)
	socket, accepted := connectCaller(t, Config{Client: store, Maps: store})
	store.onPut = func(key string) {
		stall(key)
		timings <- accepted.GetTiming()
	}
	go func() { _ = accepted.request.server.http.ServeConn(accepted) }()
	return &testGateway{t: t, address: socket.RemoteAddr().String()}, socket, timings
}

// sendTimed returns the latest deadline of a request whose head is in text.
func sendTimed(t *testing.T, socket net.Conn, text string) time.Duration {
	t.Helper()
	_, err := io.WriteString(socket, text)
	requireNoError(t, err)
	return sched.Real{}.Now() + minCallerTimeout
}

func checkDeadline(t *testing.T, timing router.CallerTiming, maxDeadline time.Duration) {
	t.Helper()
	if timing.Deadline > maxDeadline {
		t.Errorf("the deadline is %v, expected at most %v", timing.Deadline, maxDeadline)
	}
}

func TestBodyDoesNotExtendDeadline(t *testing.T) {
	gateway, socket, timings := serveTimedPuts(t, func(string) {})
	sendTimed(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 4", "expect: 100-continue"))
	checkEqual(t, "interim outcome", gateway.readResponse(socket, "PUT").outcome, "100")
	maxDeadline := sched.Real{}.Now() + minCallerTimeout
	time.Sleep(3 * minCallerTimeout)
	sendTimed(t, socket, "body")
	checkDeadline(t, <-timings, maxDeadline)
	checkEqual(t, "outcome", gateway.readResponse(socket, "PUT").outcome, "200")
}

// Without "Expect: 100-continue", the HTTP server waits for a byte of the body before it calls the handler.
func TestFirstByteOfBodyDoesNotExtendDeadline(t *testing.T) {
	gateway, socket, timings := serveTimedPuts(t, func(string) {})
	for range 2 {
		sendTimed(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 4"))
		time.Sleep(2 * time.Second) // The gateway must have read the head, also on a saturated machine.
		bodySentAt := sched.Real{}.Now()
		sendTimed(t, socket, "body")
		checkDeadline(t, <-timings, bodySentAt)
		checkEqual(t, "outcome", gateway.readResponse(socket, "PUT").outcome, "200")
	}
}

func TestLaterPauseDoesNotExtendDeadline(t *testing.T) {
	t.Cleanup(func() { processPauses.latest.Store(nil) })
	gateway, socket, timings := serveTimedPuts(t, func(string) {
		now := sched.Real{}.Now()
		processPauses.latest.Store(&pause{now, now + 1, now + 1})
	})
	// The first request starts the ticker.
	sendTimed(t, socket, gateway.formatHead(adminKey, "HEAD", "/tiles"))
	checkEqual(t, "outcome", gateway.readResponse(socket, "HEAD").outcome, "200")
	time.Sleep(2 * time.Second) // The gateway must be waiting for the next request, also on a saturated machine.
	now := sched.Real{}.Now()
	processPauses.latest.Store(&pause{0, now, now + time.Hour})
	sendTimed(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 1")+"a")
	checkDeadline(t, <-timings, now)
	checkEqual(t, "outcome", gateway.readResponse(socket, "PUT").outcome, "200")
}

func TestPipelinedRequestKeepsItsArrival(t *testing.T) {
	for name, isReadTogether := range map[string]bool{"in the read buffer": true, "in the kernel": false} {
		t.Run(name, func(t *testing.T) {
			stalled, resumed := make(chan struct{}), make(chan struct{})
			gateway, socket, timings := serveTimedPuts(t, func(key string) {
				if key == "first" {
					close(stalled)
					<-resumed
				}
			})
			first := gateway.formatHead(adminKey, "PUT", "/tiles/first", "content-length: 1") + "a"
			second := gateway.formatHead(adminKey, "PUT", "/tiles/second", "content-length: 1", "connection: close") + "b"
			var maxDeadline time.Duration
			if isReadTogether {
				sendTimed(t, socket, first+second)
				<-stalled
				maxDeadline = sched.Real{}.Now() + minCallerTimeout
			} else {
				sendTimed(t, socket, first)
				<-stalled
				maxDeadline = sendTimed(t, socket, second)
			}
			time.Sleep(3 * minCallerTimeout)
			close(resumed)
			<-timings
			checkDeadline(t, <-timings, maxDeadline)
			responses, err := io.ReadAll(socket)
			requireNoError(t, err)
			checkEqual(t, "count of successes", strings.Count(string(responses), "200 OK"), 2)
		})
	}
}

// Received bytes may come from the send buffer of a socket that is closed.
func TestReadDoesNotConfirmCaller(t *testing.T) {
	socket, accepted := connectCaller(t, Config{})
	accepted.probeOffset = len(statusLinePrefix)
	since := sched.Real{}.Now()
	sendTimed(t, socket, "a")
	_, err := accepted.Read(make([]byte, 1))
	requireNoError(t, err)
	openAt, err := accepted.Confirm(since, time.Minute)
	requireNoError(t, err)
	checkEqual(t, "is confirmed after since", openAt > since, false)
}

// A proxy holds its first request until the resumed gateway has completed the TLS handshake.
func TestFirstRequestIncludesPauseDuringHandshake(t *testing.T) {
	t.Cleanup(func() { processPauses.latest.Store(nil) })
	socket, accepted := connectCaller(t, Config{})
	receiveByte := func() {
		sendTimed(t, socket, "a")
		_, err := accepted.socket.Read(make([]byte, 1))
		requireNoError(t, err)
	}
	receiveByte()
	pausedAt := sched.Real{}.Now()
	time.Sleep(3 * minCallerTimeout)
	processPauses.latest.Store(&pause{pausedAt, sched.Real{}.Now(), pausedAt + time.Hour})
	_, err := accepted.socket.Write([]byte("b"))
	requireNoError(t, err)
	receiveByte()
	accepted.request.noteArrival()
	checkDeadline(t, accepted.GetTiming(), pausedAt+minCallerTimeout)
}

// splittingConn sends the first byte of a write, and the rest after hold has returned.
type splittingConn struct {
	net.Conn
	hold func()
}

func (c *splittingConn) Write(buffer []byte) (int, error) {
	if _, err := c.Conn.Write(buffer[:1]); err != nil {
		return 0, err
	}
	c.hold()
	size, err := c.Conn.Write(buffer[1:])
	return 1 + size, err
}

func TestRestOfATLSRecordDoesNotExtendDeadline(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	store, timings := &stallingStore{fakeStore: newFakeStore()}, make(chan router.CallerTiming, 1)
	socket, accepted := connectCaller(t, Config{Client: store, Maps: store, TLS: certificateSource.TLS})
	store.onPut = func(string) { timings <- accepted.GetTiming() }
	go func() { _ = accepted.request.server.http.ServeConn(accepted) }()
	gateway, splitting := &testGateway{t: t, address: socket.RemoteAddr().String()}, &splittingConn{socket, func() {}}
	roots := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	session := tls.Client(splitting, &tls.Config{RootCAs: roots, ServerName: "example.com"})
	requireNoError(t, session.Handshake())
	var restSentAt time.Duration
	splitting.hold = func() {
		time.Sleep(2 * time.Second) // The gateway must have read the first byte, also on a saturated machine.
		restSentAt = sched.Real{}.Now()
	}
	for range 2 {
		sendTimed(t, session, gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 1")+"a")
		checkDeadline(t, <-timings, restSentAt)
		checkEqual(t, "outcome", gateway.readResponse(session, "PUT").outcome, "200")
	}
}

func TestOnlyAnIncompleteTLSRecordKeepsItsArrival(t *testing.T) {
	var records recordTracker
	for index, input := range []struct {
		text     string
		expected time.Duration
	}{{"\x17\x03\x03\x00\x02ab", 0}, {"\x17\x03\x03\x01", 1}, {"\x00" + strings.Repeat("a", 255), 1}, {"a\x17", 1}, {"\x03\x03\x00\x00", 3}, {"\x17", 5}} {
		checkEqual(t, "earliest arrival", records.addInput([]byte(input.text), time.Duration(index)), input.expected)
	}
}

func TestConnectionIdleTimeFollowsTheLastResponse(t *testing.T) {
	const pause = 60 * time.Millisecond
	gateway, socket, timings := serveTimedPuts(t, func(string) {})
	put := func() time.Duration {
		sendTimed(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 1")+"a")
		checkEqual(t, "outcome", gateway.readResponse(socket, "PUT").outcome, "200")
		return (<-timings).ConnectionIdleTime
	}
	startedAt := time.Now()
	checkEqual(t, "idle time of a new connection", put(), 0)
	time.Sleep(pause)
	if idleTime, elapsed := put(), time.Since(startedAt); idleTime < pause || idleTime > elapsed {
		t.Errorf("the idle time is %v, expected %v to %v", idleTime, pause, elapsed)
	}
}
