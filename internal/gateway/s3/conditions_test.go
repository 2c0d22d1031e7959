package s3

import (
	"context"
	"crypto/md5"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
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

// lateCaller has a signature that is one minute old.
type lateCaller struct{ router.Caller }

func (lateCaller) GetTiming() router.CallerTiming {
	return router.CallerTiming{SignedAt: 1, SignatureAge: time.Minute}
}

func TestIfMatchWithAnOldSignatureIsLeftToTheShard(t *testing.T) {
	store := newFakeStore()
	_, err := store.Put(context.Background(), "tiles", client.Tile{Key: "k", Data: []byte("new")})
	requireNoError(t, err)
	parseCondition := func(ctx context.Context, content, suffix string) (client.Condition, error) {
		parsed := &request{server: NewServer(Config{Client: store}), connection: &connection{ctx: ctx}}
		requireNoError(t, parsed.parseLines(fmt.Sprintf("PUT\n/tiles/k\nif-match\n\"%x%s\"\n", md5.Sum([]byte(content)), suffix)))
		return parsed.parseWriteCondition()
	}
	late := router.WithCaller(context.Background(), lateCaller{})
	condition, err := parseCondition(late, "old", "")
	requireNoError(t, err)
	checkEqual(t, "IfMD5", *condition.IfMD5, md5.Sum([]byte("old")))
	_, err = parseCondition(late, "new", "-2")
	checkEqual[error](t, "the error for another part count", err, errPreconditionFailed)
	_, err = parseCondition(context.Background(), "old", "")
	checkEqual[error](t, "the error without an old signature", err, errPreconditionFailed)
}
