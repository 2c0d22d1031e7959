package transfer

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

// The copy must fail, or precede the concurrent put, which keeps the MD5.
func TestImportKeepsAWriteThatWasAcceptedBeforeItsFence(t *testing.T) {
	simcluster.Run(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(c *simcluster.Cluster) {
		ctx, writer := context.Background(), c.Initialize()
		importer := &bucketImporter{BucketImport: BucketImport{Destination: Location{Bucket: simcluster.Bucket}}, store: c.Dial(c.Main, "importer:1")}
		for round := range 12 {
			original := client.Tile{Key: "slide/0", Data: []byte{byte(round)}}
			info, err := writer.Put(ctx, simcluster.Bucket, original)
			c.Require(err)
			planned := &objectCopy{key: original.Key, condition: client.Condition{IfMD5: &info.MD5}, replacedAt: info.ModifiedAt}
			c.Sleep(5 * time.Second) // The cached fence of importer expires.
			original.Attributes.Expires = "concurrent"
			sched.RunParallel(c.Main, 2, func(index int) {
				if index == 0 {
					_, err := writer.Put(ctx, simcluster.Bucket, original)
					c.Require(err)
					return
				}
				c.Sleep(time.Duration(round) * 100 * time.Microsecond)
				err := importer.writeObjectIfUnchanged(ctx, planned, func(ctx context.Context) (client.Info, error) {
					return importer.store.Put(ctx, simcluster.Bucket, client.Tile{Key: planned.key, Condition: planned.condition})
				})
				if !errors.Is(err, client.ErrConditionFailed) {
					c.Require(err)
				}
			})
			if stored, err := writer.Head(ctx, simcluster.Bucket, original.Key); err != nil || stored.Attributes.Expires != "concurrent" {
				c.Fatalf("Head of round %d returned the attributes %+v and the error %v, expected those of the concurrent put", round, stored.Attributes, err)
			}
		}
	})
}
