package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

// A node that has rejoined has its replicas from snapshots, which no checkpoint has recorded yet.
func TestIndexLostBeforeTheFirstCheckpointIsDetected(t *testing.T) {
	simcluster.Run(t, simcluster.Options{NodeCount: 5}, func(c *simcluster.Cluster) {
		c.Initialize()
		machine := c.Machines[2]
		machine.Destroy()
		machine.Start()
		c.Sleep(time.Second)
		c.WaitUntilHealthy()
		machine.Kill()
		machine.Store = kv.NewMemory()
		machine.Start()
		if c.Sleep(time.Second); !errors.Is(machine.Failure, replication.ErrRolledBack) {
			c.Fatalf("the node's failure is %v, expected ErrRolledBack", machine.Failure)
		}
		c.WaitUntilHealthy()
	})
}
