package simtest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// loseThreeNodes lets the cluster repair each failure before the next.
func (c revocationCase) loseThreeNodes(fail func(*simcluster.Machine)) {
	for _, machine := range c.Machines[7:] {
		fail(machine)
		c.Sleep(30 * time.Second)
		c.WaitUntilHealthy()
	}
}

func (c revocationCase) requireUnconfirmedRevocation() {
	c.T.Helper()
	if err := c.revokeReader(); err == nil || !strings.Contains(err.Error(), "is revoked, but only 5 of 10") || !strings.Contains(err.Error(), "node remove") {
		c.Fatalf("the revocation returned %v, expected an error with the count of lease voters and the remedy", err)
	}
}

func TestKnownBugLostNodesCountAsLeaseVoters(t *testing.T) {
	knownbug.ExpectFailure(t, "only 5 of 10 sampled nodes confirm it", func(t *testing.T) {
		runRevocationCase(t, func(c revocationCase) {
			c.loseThreeNodes((*simcluster.Machine).Kill)
			c.Machines[5].Kill()
			c.Machines[6].Kill()
			c.Require(c.revokeReader())
		})
	})
}

func TestRevocationIsConfirmedOnceLostNodesAreRemoved(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		lost := c.Machines[9].Node.Identity.NodeID
		c.loseThreeNodes((*simcluster.Machine).Kill)
		c.Require(getError(c.Administer(control.AdminRequest{Action: control.RemoveNode, Node: lost})))
		c.Machines[5].Kill()
		c.Machines[6].Kill()
		c.Require(c.revokeReader())
	})
}

func TestLostNodesCountAsLeaseVoters(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.loseThreeNodes(func(machine *simcluster.Machine) { c.Network.Isolate(machine.Address) })
		c.Network.Heal()
		c.Network.Partition(listAddresses(c.Machines[:5]), listAddresses(c.Machines[5:]))
		c.requireUnconfirmedRevocation()
		c.Sleep(2 * control.LeaseExpiryTime)
		agent := c.Machines[5].Node.Agent
		if _, exists := agent.GetMap().Credentials["READER"]; !exists || !agent.HasCurrentCredentials() {
			c.Fatalf("the cut-off nodes do not accept the credential, so the revocation needed no error")
		}
	})
}

func TestMinorityWithoutTheControlGroupExplainsItsRefusal(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		for _, machine := range c.Machines {
			if !slices.Contains(c.island, machine.Address) {
				machine.Kill()
			}
		}
		c.Sleep(5 * time.Second)
		c.requireRead(nil)
		c.Sleep(10 * time.Second)
		if _, err := c.reader.Head(background, simcluster.Bucket, c.key); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), clustermap.StaleCredentialsMessage) {
			c.Fatalf("the read returned %v, expected a refusal that names the credential check", err)
		}
		startIfStopped(c.Machines[5:]...)
		c.Sleep(5 * time.Second)
		c.requireRead(nil)
	})
}
