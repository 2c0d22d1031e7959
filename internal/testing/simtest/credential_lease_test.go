package simtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

// revocationCase is a reader of a tile whose shard has a quorum, in island, outside the control group.
type revocationCase struct {
	*trial
	reader          *client.Client
	key             string
	island, members []string
}

func runRevocationCase(t *testing.T, scenario func(c revocationCase)) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 10, ShardCount: 10}, func(r *trial) {
		c := revocationCase{trial: r, reader: r.dialWithVerbs("READER", clustermap.VerbRead)}
		current := r.Machines[0].Node.Agent.GetMap()
		for _, id := range current.Control.Nodes {
			c.members = append(c.members, current.GetNode(id).Address)
		}
		for name := "a"; len(c.island) != 3; name += "a" {
			c.key, c.island = name+"/tile", nil
			for _, id := range current.FindShard(tile.NewRoutingKey(simcluster.Bucket, c.key)).Nodes {
				if !slices.Contains(current.Control.Nodes, id) && len(c.island) < 3 {
					c.island = append(c.island, current.GetNode(id).Address)
				}
			}
		}
		r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, r.newTile(c.key, 100))))
		scenario(c)
	})
}

func (c revocationCase) listOthers(addresses []string) []string {
	return slices.DeleteFunc(c.GetAddresses(), func(address string) bool { return slices.Contains(addresses, address) })
}

func (c revocationCase) revokeReader() error {
	return getError(control.Administer(background, c.Main, c.Admin, c.members, control.AdminRequest{Action: control.RevokeCredential, AccessKey: "READER"}))
}

func (c revocationCase) requireRead(expected error) {
	c.T.Helper()
	if _, err := c.reader.Head(background, simcluster.Bucket, c.key); !errors.Is(err, expected) {
		c.Fatalf("the read returned %v, expected %v", err, expected)
	}
}

func TestNodesThatCannotLearnOfRevocationsStopServing(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.Network.Partition(c.island, c.listOthers(c.island))
		c.Require(c.revokeReader())
		c.Sleep(10 * time.Second)
		c.requireRead(client.ErrRefused)
	})
}

func TestRevocationReachesNodesCutOffFromControlGroup(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.Network.Partition(c.island, c.members)
		c.Require(c.revokeReader())
		c.Sleep(10 * time.Second)
		for _, machine := range c.Machines {
			if _, exists := machine.Node.Agent.GetMap().Credentials["READER"]; exists {
				c.Fatalf("%s has the revoked credential", machine.Address)
			}
		}
	})
}

func TestRevocationThatMostNodesMissIsAnError(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		c.Network.Partition(c.members, c.listOthers(c.members))
		if c.revokeReader() == nil {
			c.Fatalf("the revocation succeeded, although half of the nodes keep serving without it")
		}
	})
}

func TestClientsAreServedWithoutControlQuorum(t *testing.T) {
	runRevocationCase(t, func(c revocationCase) {
		for _, address := range c.members[:3] {
			c.Network.Isolate(address)
		}
		c.Sleep(time.Minute)
		c.requireRead(nil)
	})
}
