package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// The guarded put is that of an import. It must fail, or precede the concurrent put, which keeps the MD5.
func TestTargetCheckSeesAWriteThatWasAcceptedBeforeItsFence(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		writer, importer := r.Dial(r.Main, "writer:1"), r.Dial(r.Main, "importer:1")
		errChanged := errors.New("the tile has changed")
		for round := range 12 {
			original := r.newTile("slide/0", 100)
			planned, err := writer.Put(background, simcluster.Bucket, original)
			r.Require(err)
			r.Sleep(5 * time.Second) // The cached fence of importer expires.
			original.Attributes.Expires = "concurrent"
			r.runParallel(func() {
				r.Require(getError(writer.Put(background, simcluster.Bucket, original)))
			}, func() {
				r.Sleep(time.Duration(round) * 100 * time.Microsecond)
				isChanged := false
				guarded := router.WithTargetCheck(background, func() error {
					current, err := importer.Head(background, simcluster.Bucket, original.Key)
					r.Require(err)
					if isChanged = !current.ModifiedAt.Equal(planned.ModifiedAt); isChanged {
						return errChanged
					}
					return nil
				})
				if _, err := importer.Put(guarded, simcluster.Bucket, client.Tile{Key: original.Key, Condition: client.Condition{IfMD5: &planned.MD5}}); !isChanged {
					r.Require(err)
				}
			})
			if stored, err := writer.Head(background, simcluster.Bucket, original.Key); err != nil || stored.Attributes.Expires != "concurrent" {
				r.Fatalf("Head of round %d returned the attributes %+v and the error %v, expected those of the concurrent put", round, stored.Attributes, err)
			}
		}
	})
}
