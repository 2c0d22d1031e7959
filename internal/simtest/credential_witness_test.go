package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/simcluster"
)

func TestKnownBugLostNodesCountAsWitnesses(t *testing.T) {
	knownbug.ExpectFailure(t, "only 5 of 10 sampled nodes confirm it", func(t *testing.T) {
		runRevocationCase(t, func(c revocationCase) {
			for _, machine := range c.Machines[7:] {
				machine.Kill()
				c.Sleep(30 * time.Second)
				c.WaitUntilHealthy()
			}
			c.Machines[5].Kill()
			c.Machines[6].Kill()
			c.Require(c.revokeReader())
		})
	})
}

func TestKnownBugMinorityRefusesShardWithQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "the read returned .*, expected <nil>", func(t *testing.T) {
		runRevocationCase(t, func(c revocationCase) {
			for _, machine := range c.Machines {
				if !slices.Contains(c.island, machine.Address) {
					machine.Kill()
				}
			}
			c.Sleep(5 * time.Second)
			c.Require(getError(c.reader.Head(background, simcluster.Bucket, c.key)))
			c.Sleep(10 * time.Second)
			c.requireRead(nil)
		})
	})
}
