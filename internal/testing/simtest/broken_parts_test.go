package simtest

import (
	"errors"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestCompletionWithAPartOnBrokenStripesIsRejected(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		uploadID, err := s.client.CreateUpload(background, simcluster.Bucket, largeObjectKey, client.Attributes{})
		s.Require(err)
		completeUpload := func(part client.Part) error {
			_, err := s.client.CompleteUpload(background, simcluster.Bucket, largeObjectKey, uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})
			return err
		}
		part, err := s.client.UploadPart(background, simcluster.Bucket, uploadID, 1, newLargeObject("large"))
		s.Require(err)
		s.breakStripes()
		s.putTiles([]client.Tile{{Key: largeObjectKey, Data: []byte("scanned again")}})
		if err := completeUpload(part); !errors.Is(err, client.ErrPartLost) {
			s.Fatalf("the completion returned %v, expected ErrPartLost", err)
		}
		s.Require(s.readLargeObject())

		part, err = s.client.UploadPart(background, simcluster.Bucket, uploadID, 1, newLargeObject("large"))
		s.Require(err)
		s.Require(completeUpload(part))
		s.Require(s.readLargeObject())
	})
}
