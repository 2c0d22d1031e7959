package s3

import (
	"context"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// lostETagStore has one unreadable tile of 5 bytes under each key.
type lostETagStore struct{ emptyUploadStore }

func (lostETagStore) HeadBatch(_ context.Context, _ string, keys []string) []client.Result {
	results := make([]client.Result, len(keys))
	for index, key := range keys {
		results[index].Info = client.Info{Key: key, Size: 5, MD5: tile.LostMD5}
	}
	return results
}

func (lostETagStore) FindLostTiles(context.Context, string, []client.Info) (map[string]bool, error) {
	return map[string]bool{"k": true}, nil
}

func TestCompareChecksTheSizeOfATileWithoutAnETag(t *testing.T) {
	store := lostETagStore{emptyUploadStore{newFakeStore()}}
	gateway := startGateway(t, Config{Client: store, Maps: store})
	response := gateway.checkRequest("200", adminKey, "POST", "/"+testBucket+"?compare", `["k", "any", "k", "size=5", "k", "size=6"]`)
	if expected := `["unknown","unknown","different"]`; strings.TrimSpace(response.body) != expected {
		t.Errorf("the comparisons are %s, expected %s", response.body, expected)
	}
}
