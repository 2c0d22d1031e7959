package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

func TestIdentityHasABackupAsSoonAsTheNodeServes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		// A crash keeps an unflushed backup by chance.
		for range 4 {
			added := r.AddMachine()
			for added.Start(); added.Node == nil; {
				r.Sleep(100 * time.Microsecond)
			}
			joined := added.Node.Identity
			added.Kill()
			damageFiles(r.Cluster, added, removeFile, replaceablePrefixes...)
			added.Start()
			if r.WaitUntilHealthy(); added.Node.Identity != joined {
				r.Fatalf("the identity is %+v after the loss of its file, expected %+v", added.Node.Identity, joined)
			}
		}
	})
}
