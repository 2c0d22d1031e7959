package simtest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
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

// The request waits for the control leader on a node that has missed the revocation, and the partition ends meanwhile.
func TestRevokedAdministratorChangesNothingWhenAPartitionEnds(t *testing.T) {
	t.Parallel()
	created := control.AdminRequest{
		Action: control.CreateCredential, AccessKey: "SUCCESSOR",
		Credential: clustermap.Credential{SecretKey: "secret-of-the-successor", Verbs: []clustermap.Verb{clustermap.VerbAdmin}},
	}
	for name, sendRequest := range map[string]func(c revocationCase, former rpc.Transport) bool{
		"credential": func(c revocationCase, former rpc.Transport) bool {
			// With a fence, Administer does not read the map first.
			created.ExpectedVersion = c.Machines[0].Node.Agent.GetMap().Version
			_, err := control.Administer(background, c.Main, former, c.island[:1], created)
			return err == nil
		},
		"recovery": func(c revocationCase, former rpc.Transport) bool {
			// With three revoked nodes, the coordinator waits before its survey.
			_, err := rpc.CallJSON[*recovery.Plan](background, former, c.island[0], rpc.MethodExecuteRecovery, time.Minute, map[string][]int{"fenced": {1, 2, 3}})
			return !errors.Is(err, rpc.RemoteError(control.ErrNotAdmin.Error()))
		},
		"bucket": func(c revocationCase, former rpc.Transport) bool {
			request := protocol.BucketRequest{Action: protocol.BucketCreate, Name: "successor"}
			response, err := rpc.CallJSON[protocol.MapResponse](background, former, c.island[0], rpc.MethodChangeBucket, time.Minute, request)
			return err == nil && response.Status == protocol.StatusOK
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRevocationCase(t, func(c revocationCase) {
				c.dialWithVerbs("FORMER", clustermap.VerbAdmin)
				c.Network.Partition(c.island, c.listOthers(c.island))
				c.Require(getError(control.Administer(background, c.Main, c.Admin, c.members, control.AdminRequest{Action: control.RevokeCredential, AccessKey: "FORMER"})))
				c.Sleep(20 * time.Second)
				c.Main.Go(func() {
					c.Sleep(10 * time.Millisecond)
					c.Network.Heal()
				})
				if sendRequest(c, c.Network.Attach(c.Main, "former:2", "FORMER")) {
					c.Fatalf("the request of a credential that was revoked 20 s earlier was not refused")
				}
			})
		})
	}
}

func TestCutOffNodeListsNoUnreadableKeys(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.dialWithVerbs("FORMER", clustermap.VerbAdmin)
		c.Network.Partition(c.island, c.listOthers(c.island))
		c.Sleep(20 * time.Second)
		command := &recovery.Command{Scheduler: c.Main, Transport: c.Network.Attach(c.Main, "former:2", "FORMER"), Addresses: c.island, Output: io.Discard}
		if err := command.PrintUnreadable(background, true); err == nil || !strings.Contains(err.Error(), clustermap.StaleCredentialsMessage) {
			c.Fatalf("the listing returned %v, expected a refusal that names the credential check", err)
		}
	})
}

func TestCutOffNodeGivesARevokedAdministratorOnlyTheHealth(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.dialWithVerbs("FORMER", clustermap.VerbAdmin)
		c.Network.Partition(c.island, c.listOthers(c.island))
		c.Require(getError(control.Administer(background, c.Main, c.Admin, c.members, control.AdminRequest{Action: control.RevokeCredential, AccessKey: "FORMER"})))
		c.Sleep(20 * time.Second)
		former := c.Network.Attach(c.Main, "former:2", "FORMER")
		current := status.Collect(background, c.Main, former, c.island)
		if len(current.Nodes) > 0 || current.Health != status.HealthUnavailable || !strings.Contains(fmt.Sprint(current.Problems), "needs the node secret") {
			c.Fatalf("a revoked administrator got the health %s with %d nodes and the problems %q", current.Health, len(current.Nodes), current.Problems)
		}
		command := &recovery.Command{Scheduler: c.Main, Transport: former, Addresses: c.island, Output: io.Discard}
		if err := command.Recover(background, false); err == nil || !strings.Contains(err.Error(), "needs the node secret") {
			c.Fatalf("the plan of a recovery returned %v, expected a refusal that names the node secret", err)
		}
		if current = status.Collect(background, c.Main, c.Operator, c.island); len(current.Nodes) != len(c.Machines) {
			c.Fatalf("with the node secret, the status has %d nodes, expected %d", len(current.Nodes), len(c.Machines))
		}
	})
}
