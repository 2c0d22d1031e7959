package s3

import (
	"compress/gzip"
	"io"
	"strings"
	"testing"
)

func decodeGzip(body string) (string, error) {
	reader, err := gzip.NewReader(strings.NewReader(body))
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(reader)
	return string(content), err
}

func TestGzipArchiveHasTheSameTar(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		keys := encodeKeys(gateway.store.putArchiveTiles(30, 200_000)...)
		for _, request := range [][3]string{{"POST", "/tiles", keys}, {"POST", "/tiles", "[]"}, {"GET", "/tiles/own/", ""}} {
			plain := gateway.checkRequest("200", adminKey, request[0], request[1]+"?archive=tar", request[2])
			framed := gateway.checkRequest("200", adminKey, request[0], request[1]+"?archive=tar.gz", request[2])
			content, err := decodeGzip(framed.body)
			requireNoError(t, err)
			checkEqual(t, "equality of the archives", content == plain.body, true)
			checkEqual(t, "Content-Type", framed.header.Get("Content-Type"), "application/gzip")
		}
	})
}

func TestEveryCutOfAGzipArchiveIsDetected(t *testing.T) {
	gateway := startGateway(t, Config{})
	keys := encodeKeys(gateway.store.putArchiveTiles(3, 100)...)
	body := gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar.gz", keys).body
	for size := range len(body) + 1 {
		if _, err := decodeGzip(body[:size]); (err == nil) != (size == len(body)) {
			t.Fatalf("the first %d of %d bytes have the error %v", size, len(body), err)
		}
	}
}
