package s3

import (
	"crypto/tls"
	"io"
	"testing"
	"time"
)

func TestPlaintextRequestToATLSPortGets400(t *testing.T) {
	caller, accepted := connectCaller(t, Config{TLS: &tls.Config{}})
	requireNoError(t, caller.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(caller, "GET /tiles HTTP/1.1\r\nHost: example.com\r\n\r\n")
	requireNoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	checkEqual(t, "error of Read", err, io.EOF)
	checkEqual(t, "outcome", (&testGateway{t: t}).readResponse(caller, "GET").outcome, "400 InvalidRequest")
}
