package s3

import (
	"archive/tar"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"stripeseal/client"
)

// reservationCheckStore fails an Upload whose tiles exceed what is reserved in pool.
type reservationCheckStore struct {
	*fakeStore
	pools chan *resourcePool
}

func (s reservationCheckStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	size := 0
	for index := range tiles {
		size += len(tiles[index].Data) + tiles[index].Attributes.EstimateSize()
	}
	results, pool := s.fakeStore.Upload(ctx, bucket, tiles), <-s.pools
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	// The upload of a batch has a reservation of its own, beside that for decoding the next one.
	if pool.usedSize < 2*int64(size) {
		results[0].Err = fmt.Errorf("%d bytes are reserved, expected twice %d", pool.usedSize, size)
	}
	return results
}

func TestTarUploadWithADigestReservesItsExpandedSize(t *testing.T) {
	sparse := buildSparseArchive(t, fakeMaxTileSize-1)
	headers := make([]tar.Header, 100)
	for index := range headers {
		headers[index].Name = fmt.Sprint(index)
	}
	for _, archive := range []string{strings.Repeat(sparse[:2*tarBlockSize], 20) + sparse, buildArchive(t, headers...)} {
		store := reservationCheckStore{newFakeStore(), make(chan *resourcePool, 1)}
		gateway, digest := startGateway(t, Config{Client: store, Maps: store}), md5.Sum([]byte(archive))
		store.pools <- &gateway.server.memory
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/a/?extract=tar", archive,
			"content-md5: "+base64.StdEncoding.EncodeToString(digest[:]), "x-amz-meta-a: "+strings.Repeat("a", 2000))
	}
}
