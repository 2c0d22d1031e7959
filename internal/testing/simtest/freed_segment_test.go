package simtest

import (
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestFreedSegmentsDoNotCountAsUnreadableAfterARestart(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1}
	options.Settings.RepairDelay = time.Hour
	runTrial(t, options, func(r *trial) {
		deleted, kept := r.uploadMarkedSlide("gone", 200), r.uploadMarkedSlide("kept", 200)
		// The shard keeps the records of freed segments until this node returns.
		r.Machines[4].Kill()
		for _, key := range deleted {
			r.Require(r.observer.client.Delete(background, simcluster.Bucket, key))
		}
		r.Sleep(20 * time.Second)
		r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: kept[0], Data: []byte("new")})))
		r.Sleep(500 * time.Millisecond)
		for _, machine := range r.Machines[:4] {
			machine.Process.Go(func() { r.Require(machine.Node.Host.TruncateLog()) })
		}
		r.Sleep(200 * time.Millisecond)
		r.killAll()
		startIfStopped(r.Machines[:4]...)
		for range 100 {
			r.Sleep(100 * time.Millisecond)
			if problems := strings.Join(r.GetStatus().Problems, "; "); strings.Contains(problems, "unreadable") {
				r.Fatalf("status reports %q, expected no unreadable data", problems)
			}
		}
	})
}
