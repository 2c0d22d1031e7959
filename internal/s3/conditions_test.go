package s3

import (
	"strings"
	"testing"
)

func TestEmptyETagMatchesNoTile(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "kept")
	gateway.checkRequest("412 PreconditionFailed", adminKey, "PUT", "/tiles/k", "other", "if-match: ")
	gateway.checkRequest("412 PreconditionFailed", adminKey, "DELETE", "/tiles/k", "", "if-match: ")
	response := gateway.checkRequest("200", adminKey, "POST", "/tiles?delete", "<Delete><Object><Key>k</Key><ETag></ETag></Object></Delete>")
	checkEqual(t, "DeleteObjects reports PreconditionFailed", strings.Contains(response.body, "PreconditionFailed"), true)
	checkEqual(t, "content", gateway.checkRequest("200", adminKey, "GET", "/tiles/k", "").body, "kept")
}
