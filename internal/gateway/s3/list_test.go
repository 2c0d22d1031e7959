package s3

import (
	"strings"
	"testing"
)

// minio-js prefers NextMarker to the last key, and sends it back without decoding it.
func TestNextMarkerNeedsADelimiter(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a%201", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a%202", "")
	for query, isExpected := range map[string]bool{"": false, "&delimiter=": false, "&delimiter=/": true} {
		body := gateway.checkRequest("200", adminKey, "GET", "/tiles?encoding-type=url&max-keys=1"+query, "").body
		checkEqual(t, "IsTruncated with "+query, strings.Contains(body, "<IsTruncated>true"), true)
		checkEqual(t, "NextMarker with "+query, strings.Contains(body, "<NextMarker>"), isExpected)
	}
}
