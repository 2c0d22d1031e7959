package control

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

func TestFailoverKeepsALockWithoutAPeriod(t *testing.T) {
	bucket := &clustermap.Bucket{Backup: clustermap.Backup{Standby: clustermap.StandbySettings{IsLocked: true}}}
	if activateSettings(bucket) || !bucket.Backup.Standby.IsLocked {
		t.Fatalf("without a period, the standby is %+v, expected that it keeps the lock", bucket.Backup.Standby)
	}
	if bucket.Policy.Retention = time.Hour; !activateSettings(bucket) || bucket.Backup.Standby.IsLocked {
		t.Fatalf("with a retention, the standby is %+v, expected that the lock is set", bucket.Backup.Standby)
	}
}
