package s3

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
)

// fillLimiter starts the backlog of a long pause. The limit outlasts its result, which fails those requests.
func fillLimiter(limiter *admission.Limiter) (finishRequests func()) {
	now, count := sched.Real{}.Now()+time.Hour, 0
	for ; !limiter.IsFull(); count++ {
		limiter.StartRequest(now, time.Minute)
	}
	return func() {
		for range count {
			limiter.FinishRequest(now, now, false)
		}
	}
}

func TestPutBeyondTheLimitIsRefusedAndKeepsItsConnection(t *testing.T) {
	gateway := startGateway(t, Config{})
	finishRequests := fillLimiter(&gateway.server.puts.Limiter)

	socket, body := gateway.dial(), strings.Repeat("a", 2*maxHeaderSize)
	length := fmt.Sprint("content-length: ", len(body))
	put := gateway.formatHead(adminKey, "PUT", "/tiles/key", length) + body
	checkEqual(t, "put beyond the limit", gateway.sendOn(socket, put).outcome, "503 SlowDown")
	checkEqual(t, "get of the refused tile", gateway.sendOn(socket, gateway.formatHead(adminKey, "GET", "/tiles/key")).outcome, "404 NoSuchKey")
	waiting := gateway.formatHead(adminKey, "PUT", "/tiles/key", length, "expect: 100-continue")
	checkEqual(t, "put that withholds its body", gateway.sendText(waiting).outcome, "503 SlowDown")

	finishRequests()
	for range 2 {
		checkEqual(t, "put within the limit", gateway.sendOn(socket, put).outcome, "200")
	}
}

func TestReadBeyondTheLimitIsRefused(t *testing.T) {
	gateway := startGateway(t, Config{})
	get := gateway.formatHead(adminKey, "GET", "/tiles/key")
	finishRequests := fillLimiter(&gateway.server.reads.Limiter)
	checkEqual(t, "get beyond the limit", gateway.sendText(get).outcome, "503 SlowDown")
	finishRequests()
	checkEqual(t, "get within the limit", gateway.sendText(get).outcome, "404 NoSuchKey")
}

func TestFinalAnswersCountAsServed(t *testing.T) {
	for err, expected := range map[error]bool{
		nil: true, client.ErrLargeObject: true, client.ErrConditionFailed: true, client.ErrNotFound: true,
		client.ErrOverloaded: false, client.ErrUnavailable: false, client.ErrUnknownOutcome: false, context.Canceled: false,
	} {
		if isServed(err) != expected {
			t.Errorf("isServed(%v) is %v, expected %v", err, !expected, expected)
		}
	}
}
