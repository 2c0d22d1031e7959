package s3

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/sched"
)

func connectCaller(t *testing.T, config Config) (caller *net.TCPConn, accepted *connection) {
	t.Helper()
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer tcpListener.Close()
	dialed, err := net.Dial("tcp", tcpListener.Addr().String())
	requireNoError(t, err)
	socket, err := (&listener{Listener: tcpListener, server: NewServer(config)}).Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), socket.Close() })
	return dialed.(*net.TCPConn), socket.(*connection)
}

// A paused gateway finds the request and the FIN both queued when it resumes.
func TestConfirmSeesFINBehindUnreadData(t *testing.T) {
	for _, config := range []Config{{}, {TLS: &tls.Config{}}} {
		caller, accepted := connectCaller(t, config)
		_, err := io.WriteString(caller, "unread data")
		requireNoError(t, err)
		requireNoError(t, accepted.Confirm(-1, time.Minute))
		requireNoError(t, caller.Close())
		waitUntil(t, "Confirm fails", func() bool { return accepted.Confirm(-1, time.Minute) != nil })
	}
}

func TestProbesLeaveValidResponses(t *testing.T) {
	const response = "HTTP/1.1 204 No Content\r\n\r\n"
	caller, accepted := connectCaller(t, Config{})
	statusCodes := make(chan int, 100)
	go func() {
		defer close(statusCodes)
		for reader := bufio.NewReader(caller); ; {
			received, err := http.ReadResponse(reader, nil)
			if err != nil {
				return
			}
			received.Body.Close()
			statusCodes <- received.StatusCode
		}
	}()
	for probeCount := range 30 {
		accepted.allowsInterimResponses = true
		for range probeCount {
			requireNoError(t, accepted.Confirm(sched.Real{}.Now(), time.Minute))
		}
		size, err := accepted.Write([]byte(response))
		requireNoError(t, err)
		checkEqual(t, "written size", size, len(response))
		interimCount, statusCode := 0, <-statusCodes
		for ; statusCode == http.StatusContinue; statusCode = <-statusCodes {
			interimCount++
		}
		checkEqual(t, "status code", statusCode, http.StatusNoContent)
		checkEqual(t, "has an interim response", interimCount > 0, probeCount*probeSegmentCount > len(statusLinePrefix))
	}
}

func TestProbesStopBeforeAnInterimResponse(t *testing.T) {
	_, accepted := connectCaller(t, Config{})
	probeCount := 0
	for probeCount < 100 && accepted.Confirm(sched.Real{}.Now(), time.Minute) == nil {
		probeCount++
		checkEqual(t, "HasFewRoundTripsLeft", accepted.HasFewRoundTripsLeft(), probeCount >= 3)
	}
	checkEqual(t, "probe count", probeCount, 6)
}

// A probe for the second request would otherwise follow a part of the first response.
func TestResponseIsSentBeforePipelinedRequestRuns(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", strings.Repeat("a", 100))
	socket := gateway.dial()
	_, err := io.WriteString(socket, gateway.formatHead(adminKey, "GET", "/tiles/k")+gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 3")+"a")
	requireNoError(t, err)
	requireNoError(t, socket.SetReadDeadline(time.Now().Add(defaultTimeout/2)))
	checkEqual(t, "outcome of the first request", gateway.readResponse(socket, "GET").outcome, "200")
}
