package simtest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// No checkpoint has the deletes of the bucket's tiles, but the surviving map has the deletion of the bucket.
func TestRecoveryRestoresTheBucketOfTilesThatReturn(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.NodeCount = 9
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		for _, name := range []string{"earlier", "gone"} {
			s.Require(s.client.CreateBucket(background, name))
			s.Require(getError(s.client.Put(background, name, client.Tile{Key: "study/0", Data: []byte("content")})))
		}
		deleteBucket := func(name string) {
			s.Require(getError(s.client.DeletePrefix(background, name, "", time.Time{})))
			s.Require(s.client.DeleteBucket(background, name))
		}
		deleteBucket("earlier")
		s.writeSlides("later")
		s.waitForCheckpoints()
		isFailing = true
		deleteBucket("gone")
		loseSSDs(s.chooseMembers(1, 5))
		isFailing = false
		output, err := s.recoverAsNode(true, simcluster.NodeSecret)
		s.Require(err)
		deleteBucket("gone")
		if !strings.Contains(output, "created again: gone\n") {
			s.Fatalf("the output does not name only the bucket gone:\n%s", output)
		}
		s.Require(s.client.CreateBucket(background, "gone"))
		if _, err := s.client.Head(background, "gone", "study/0"); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head in the new bucket returned %v, expected ErrNotFound", err)
		}
	})
}
