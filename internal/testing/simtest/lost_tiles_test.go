package simtest

import (
	"slices"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

// An upload skips the tiles that FindLostTiles does not return, and then completes their slide.
func TestFindLostTilesMatchesReads(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))))
		s.breakStripes()
		s.putTiles([]client.Tile{{Key: "old-0/new", Data: []byte("readable")}})
		page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{})
		s.Require(err)
		unreadable := s.listUnreadable()
		if len(unreadable) < 2 || !slices.Contains(unreadable, largeObjectKey) {
			s.Fatalf("the unreadable keys are %q, expected tiles and %s", unreadable, largeObjectKey)
		}
		for _, stride := range []int{1, 7} {
			var infos []client.Info
			for group := range slices.Chunk(page.Tiles, stride) {
				infos = append(infos, group[0])
			}
			isLost, err := s.client.FindLostTiles(background, simcluster.Bucket, infos)
			s.Require(err)
			for _, info := range infos {
				_, _, readError := s.client.Get(background, simcluster.Bucket, info.Key)
				if info.IsLarge() {
					readError = s.readLargeObject()
				}
				if isLost[info.Key] != (readError != nil) {
					s.Fatalf("FindLostTiles returned %v for %s, and its read %v", isLost[info.Key], info.Key, readError)
				}
			}
		}
	})
}
