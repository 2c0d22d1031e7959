package simtest

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/recovery"
	"stripeseal/internal/rpc"
	"stripeseal/internal/status"
)

func TestRepeatedRevocationReportsItsConfirmation(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.Require(c.revokeReader())
		if err := c.revokeReader(); err == nil || !strings.Contains(err.Error(), "does not exist; if it has existed, its revocation is now confirmed") {
			c.Fatalf("the repeated revocation returned %v, expected a refusal with the confirmation", err)
		}
		c.Network.Partition(c.members, c.listOthers(c.members))
		if err := c.revokeReader(); err == nil || strings.Contains(err.Error(), "now confirmed") {
			c.Fatalf("without half of the nodes, the repeated revocation returned %v, expected no confirmation", err)
		}
	})
}

func TestRevokedAdministratorCannotFenceTheMajority(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.dialWithVerbs("FORMER", clustermap.VerbAdmin)
		minority := append(slices.Clone(c.island), c.members[4])
		c.Network.Partition(minority, c.listOthers(minority))
		c.Sleep(5 * time.Second)
		c.Require(getError(control.Administer(background, c.Main, c.Admin, c.members[:4], control.AdminRequest{Action: control.RevokeCredential, AccessKey: "FORMER"})))
		c.Sleep(2 * control.LeaseExpiryTime)
		command := &recovery.Command{Scheduler: c.Main, Transport: c.Network.Attach(c.Main, "former:2", "FORMER"), Addresses: minority, Output: io.Discard}
		for _, machine := range c.Machines {
			if !slices.Contains(minority, machine.Address) {
				command.AbandonedNodes = append(command.AbandonedNodes, machine.Node.Identity.NodeID)
			}
		}
		err := command.Recover(background, true)
		for _, machine := range c.Machines {
			if machine.Node != nil && machine.Node.Agent.GetMap().Control.Recovery.Generation != 0 {
				c.Fatalf("a revoked administrator has recovered the control group by force on %s", machine.Address)
			}
		}
		if err == nil || !strings.Contains(err.Error(), "needs the node secret") {
			c.Fatalf("the recovery returned %v, expected a refusal that names the node secret", err)
		}
		command.Transport = c.Network.Attach(c.Main, "operator:1", "")
		c.Require(command.Recover(background, false))
	})
}

// A node without a lease cannot tell a revocation that it has missed from the disaster that status and recover are for.
func TestKnownBugCutOffNodeAcceptsARevokedAdministrator(t *testing.T) {
	knownbug.ExpectFailure(t, "a revoked administrator has read the status", func(t *testing.T) {
		runRevocationCase(t, func(c revocationCase) {
			c.dialWithVerbs("FORMER", clustermap.VerbAdmin)
			c.Network.Partition(c.island, c.listOthers(c.island))
			c.Require(getError(control.Administer(background, c.Main, c.Admin, c.members, control.AdminRequest{Action: control.RevokeCredential, AccessKey: "FORMER"})))
			c.Sleep(20 * time.Second)
			former := c.Network.Attach(c.Main, "former:2", "FORMER")
			if _, err := rpc.CallJSON[status.NodeReport](background, former, c.island[0], status.MethodGetReport, time.Second, status.ReportRequest{}); err == nil {
				c.Fatalf("a revoked administrator has read the status of a node that is cut off")
			}
		})
	})
}
