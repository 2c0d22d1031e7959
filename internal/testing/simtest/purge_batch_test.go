package simtest

import (
	"errors"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

func TestPurgeBatchRewritesTheCheckpointOnce(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{ShardCount: 1}, func(s *recoveryScenario) {
		// The tiles are empty, so a purge writes only the checkpoint.
		measurePurge := func(prefixes ...string) int64 {
			for _, prefix := range prefixes {
				s.putTiles([]client.Tile{{Key: prefix + "_SUCCESS"}})
			}
			s.deleteTile("old-0/002")
			before := s.waitForCheckpoints().CapacityBytesWritten["purge"]
			for _, prefix := range prefixes {
				s.deleteTile(prefix + "_SUCCESS")
			}
			results, err := s.client.PurgeBatch(background, simcluster.Bucket, prefixes, false)
			s.Require(err)
			for index, prefix := range prefixes {
				if results[index].Receipt.Prefix != prefix || s.hasCheckpointedText(prefix) || s.hasSlideRecordWith(prefix) {
					s.Fatalf("%s is still stored, or has the receipt %+v", prefix, results[index].Receipt)
				}
			}
			return s.waitForCheckpoints().CapacityBytesWritten["purge"] - before
		}
		single, batch := measurePurge("first/"), measurePurge("second/", "third/", "fourth/", "fifth/")
		if single == 0 || batch >= 2*single {
			s.Fatalf("a purge of one prefix has written %d bytes, and one of four %d", single, batch)
		}
	})
}

func TestPurgeBatchIsRefusedAsAWhole(t *testing.T) {
	options := simcluster.Options{Settings: clustermap.Settings{Level: clustermap.Level2}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		uploadID, err := s.client.CreateUpload(background, simcluster.Bucket, "open/slide", client.Attributes{})
		s.Require(err)
		requireRefusal := func(expected error) {
			_, err := s.client.PurgeBatch(background, simcluster.Bucket, []string{"open/", "old-1/"}, false)
			if !errors.Is(err, expected) {
				s.Fatalf("PurgeBatch returned %v, expected %v", err, expected)
			}
			s.Require(getError(s.client.GetUpload(background, simcluster.Bucket, "open/slide", uploadID)))
		}
		requireRefusal(client.ErrInvalid)
		s.Require(getError(s.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.Level3})))
		hold := client.LegalHold{Prefix: "old-1/", Name: "case", Reason: "case"}
		s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, hold))
		requireRefusal(client.ErrLegalHold)
	})
}
