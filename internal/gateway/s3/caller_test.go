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

	"stripeseal/internal/base/sched"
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

func (c *connection) checkOpen(since time.Duration) error {
	_, err := c.Confirm(since, time.Minute)
	return err
}

// A paused gateway finds the request and the FIN both queued when it resumes.
func TestConfirmSeesFINBehindUnreadData(t *testing.T) {
	for _, config := range []Config{{}, {TLS: &tls.Config{}}} {
		caller, accepted := connectCaller(t, config)
		_, err := io.WriteString(caller, "unread data")
		requireNoError(t, err)
		requireNoError(t, accepted.checkOpen(-1))
		requireNoError(t, caller.Close())
		waitUntil(t, "Confirm fails", func() bool { return accepted.checkOpen(-1) != nil })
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
		for index := range probeCount {
			since := sched.Real{}.Now()
			openAt, err := accepted.Confirm(since, time.Minute)
			requireNoError(t, err)
			checkEqual(t, "is confirmed after since", openAt > since, index < len(statusLinePrefix)/probeSegmentCount)
		}
		size, err := accepted.Write([]byte(response))
		requireNoError(t, err)
		checkEqual(t, "written size", size, len(response))
		checkEqual(t, "status code", <-statusCodes, http.StatusNoContent)
	}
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
