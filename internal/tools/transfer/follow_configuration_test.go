package transfer

import (
	"testing"
	"time"

	"stripeseal/client"
)

func TestFollowerExtendsTheGraceTimeOfAnUnlockedBackup(t *testing.T) {
	t.Parallel()
	main, backup := startSite(t), startSite(t)
	for bucket, expected := range map[string]time.Duration{"unlocked": 4 * time.Hour, "locked": time.Hour, "none": 0} {
		p, ctx := newSitePair(t, main, backup, bucket), t.Context()
		requireNoError(t, backup.store.CreateBucket(ctx, bucket),
			backup.store.SetBucketSettings(ctx, bucket, client.BucketSettings{Retention: new(24 * time.Hour), MetadataGraceTime: new(min(expected, time.Hour)), IsLocked: bucket == "locked"}),
			main.store.SetBucketSettings(ctx, bucket, client.BucketSettings{Retention: new(24 * time.Hour), MetadataGraceTime: new(4 * time.Hour)}))
		p.copyOnce(func(job *Follow) { job.Copies = []Copy{CopySettings} })
		own, err := backup.store.GetBucket(ctx, bucket)
		if requireNoError(t, err); own.Policy.MetadataGraceTime != expected || p.getBackup().ConfiguredAt.IsZero() {
			t.Errorf("the %s backup has the grace time %v and the state %+v, expected %v and a copied configuration", bucket, own.Policy.MetadataGraceTime, p.getBackup(), expected)
		}
	}
}
