package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

// The displaced node waits for full redundancy, which four nodes cannot have.
func TestKnownBugDisplacedNodeCannotRejoinAsTheFifth(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected health ok with the displaced node", func(t *testing.T) {
		simcluster.Run(t, simcluster.Options{NodeCount: 5}, func(c *simcluster.Cluster) {
			c.Initialize()
			displaced, replaced := c.Machines[0], c.Machines[4]
			displaced.Kill()
			replaced.Destroy()
			displaced.Address, replaced.Address = replaced.Address, displaced.Address
			replaced.Start()
			c.WaitForStatus("the empty machine to join", time.Minute, func(*status.Status) bool { return replaced.Node != nil })
			displaced.Start()
			c.WaitForStatus("health ok with the displaced node", time.Minute, func(current *status.Status) bool { return current.Health == status.HealthOK })
		})
	})
}
