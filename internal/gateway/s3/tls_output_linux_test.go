package s3

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"testing"
)

func TestResponseInSeveralTLSRecordsTakesOneWrite(t *testing.T) {
	g := startGateway(t, Config{TLS: &tls.Config{}})
	caller, accepted := connectCaller(t, g.server.config)
	session := tls.Client(caller, &tls.Config{RootCAs: g.transport.TLSClientConfig.RootCAs, ServerName: "example.com"})
	go func() { _ = session.Handshake() }() // The first read reports a failure.
	requireNoError(t, accepted.Conn.(*tls.Conn).Handshake())
	countSegments := func() (count uint32) {
		requireNoError(t, accepted.socket.Control(func(descriptor uintptr) {
			info := getTCPInfo(int(descriptor))
			count = info.Data_segs_out - info.Total_retrans
		}))
		return count
	}
	for _, size := range []int{6000, tlsRecordSize, tlsRecordSize + 1, 20_000, 2 * tlsRecordSize, maxCollectedSize + 1, 1 << 20, 1} {
		expected, actual := make([]byte, size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		previousCount, errs := countSegments(), make(chan error, 1)
		go func() {
			_, err := accepted.Write(expected)
			errs <- err
		}()
		_, err := io.ReadFull(session, actual)
		requireNoError(t, err)
		requireNoError(t, <-errs)
		// A segment on the loopback interface holds about 32 KiB at first.
		if count := countSegments() - previousCount; !bytes.Equal(actual, expected) || size <= 20_000 && count != 1 {
			t.Errorf("%d bytes took %d segments, and arrived intact: %v", size, count, bytes.Equal(actual, expected))
		}
	}
}
