package s3

import (
	"archive/tar"
	"errors"
	"io"
	"strings"
	"testing"

	"stripeseal/internal/knownbug"
)

// A killed gateway or a broken network can end a response at any offset.
func TestKnownBugArchiveCutBetweenMembersLooksComplete(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the first \d+ bytes pass for a complete archive`, func(t *testing.T) {
		const tileCount = 3
		gateway := startGateway(t, Config{})
		body := gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar", encodeKeys(gateway.store.putArchiveTiles(tileCount, 100)...)).body
		for size := tarBlockSize; size < len(body); size += tarBlockSize {
			archive, memberCount := tar.NewReader(strings.NewReader(body[:size])), 0
			_, err := archive.Next()
			for ; err == nil; memberCount++ {
				_, err = archive.Next()
			}
			if errors.Is(err, io.EOF) && memberCount > 0 && memberCount < tileCount {
				t.Fatalf("the first %d bytes pass for a complete archive of %d members, expected an error", size, memberCount)
			}
		}
	})
}
