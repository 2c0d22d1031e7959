package simtest

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/knownbug"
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
