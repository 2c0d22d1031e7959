package simtest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// presenceRejector fails the requests with which leaders verify their chunks.
type presenceRejector struct {
	rpc.Transport
	isActive *bool
}

func (r presenceRejector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if *r.isActive && method == rpc.MethodFindMissingChunks {
		return nil, rpc.ErrOverloaded
	}
	return r.Transport.Call(ctx, address, method, timeout, body...)
}

func TestUnverifiedChunksDoNotCountAsIntact(t *testing.T) {
	isRejecting, options := false, uncachedOptions
	options.Configure = func(config *node.Config) {
		uncachedOptions.Configure(config)
		config.Transport = presenceRejector{config.Transport, &isRejecting}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))))
		s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation"}))
		id, parts, err := uploadParts(background, s.client, uploadKey, make([]byte, 2_000_000))
		s.Require(err)
		isRejecting = true
		s.breakStripes()
		tiles := s.newTiles("old-0", 99)[2:]
		key := tiles[slices.IndexFunc(tiles, func(candidate client.Tile) bool {
			_, _, err := s.client.Get(background, simcluster.Bucket, candidate.Key)
			return err != nil
		})].Key
		requireErrors := func(expected ...error) {
			for index, err := range []error{
				getError(s.client.Put(background, simcluster.Bucket, client.Tile{Key: key, Data: s.allowed[key][0]})),
				getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))),
				getError(s.client.CompleteUpload(background, simcluster.Bucket, uploadKey, id, parts, client.Attributes{}, client.Condition{})),
			} {
				if !errors.Is(err, expected[index]) {
					t.Errorf("write %d returned %v, expected %v", index, err, expected[index])
				}
			}
		}
		requireErrors(client.ErrRefused, client.ErrRefused, client.ErrRefused)
		isRejecting = false
		requireErrors(client.ErrLegalHold, client.ErrLegalHold, client.ErrPartLost)
	})
}
