package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The delete frees the slide's segments and its listing table, which the last checkpoint still names.
func TestKnownBugListingFailsAfterARecoveryUndoesTheDeleteOfAnIndexedSlide(t *testing.T) {
	t.Parallel()
	isFailing, options := false, singleShardOptions
	options.Settings.SlideIndexDelay = time.Second
	options.Configure = func(config *node.Config) {
		config.SlideIndex, config.Transport = jobs.SlideIndexOptions{IsUnbudgeted: true}, partRejector{config.Transport, &isFailing}
	}
	knownbug.ExpectFailure(t, `too few intact chunks of the slide's listing table`, func(t *testing.T) {
		simcluster.Run(t, options, func(c *simcluster.Cluster) {
			s := &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
			s.putTiles(s.newTiles("deleted", 300))
			s.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 0 })
			s.waitForCheckpoints()
			isFailing = true
			s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "deleted/", time.Time{})))
			s.Sleep(30 * time.Second)
			s.writeSlides("later") // Their seals reuse the slots.
			loseSSDs(s.Machines)
			isFailing = false
			s.requireRecovery(true, "its checkpoint")
			_, err := s.client.List(background, simcluster.Bucket, client.ListOptions{})
			s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "deleted/", time.Time{})))
			if _, err := s.client.List(background, simcluster.Bucket, client.ListOptions{}); err != nil {
				s.Fatalf("the listing fails although the delete was repeated")
			}
			s.Require(err)
		})
	})
}
