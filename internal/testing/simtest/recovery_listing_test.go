package simtest

import (
	"reflect"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/simcluster"
)

// The delete frees the slide's segments, and no checkpoint follows it.
func TestListingAfterARecoveryUndoesTheDeleteOfAnIndexedSlide(t *testing.T) {
	checkUndoneSlideDelete(t, false)
}

func TestPurgeOfAnotherPrefixFreesNoListingTableBeforeItsCheckpoint(t *testing.T) {
	checkUndoneSlideDelete(t, true)
}

// checkUndoneSlideDelete loses all SSDs after a delete that no checkpoint has. With isPurging, a purge of another prefix follows the delete.
func checkUndoneSlideDelete(t *testing.T, isPurging bool) {
	t.Parallel()
	isFailing, options := false, singleShardOptions
	options.Settings.SlideIndexDelay = time.Second
	options.Configure = func(config *node.Config) {
		config.SlideIndex, config.Transport = jobs.SlideIndexOptions{IsUnbudgeted: true}, partRejector{config.Transport, &isFailing}
	}
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		s := &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
		listSlide := func() []client.Info {
			page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{Prefix: "deleted/"})
			s.Require(err)
			return page.Tiles
		}
		deleteSlide := func() {
			s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "deleted/", time.Time{})))
		}
		s.putTiles(s.newTiles("deleted", 300))
		s.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 0 })
		s.waitForCheckpoints()
		expected := listSlide()
		isFailing = true
		deleteSlide()
		if isPurging {
			s.Require(getError(s.client.Purge(background, simcluster.Bucket, "other/")))
		}
		s.Sleep(30 * time.Second)
		s.writeSlides("later") // Their seals reuse the slots.
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		if listed := listSlide(); len(listed) != 300 || !reflect.DeepEqual(listed, expected) {
			s.Fatalf("the listing has %d tiles, expected the 300 from before the delete, with the same details", len(listed))
		}
		deleteSlide()
		s.WaitForStatus("the free of the listing table", 3*time.Minute, func(current *status.Status) bool { return current.SegmentCount == 0 })
	})
}
