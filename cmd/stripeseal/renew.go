package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/transport/authority"
)

const renewalConcurrency = 32

type renewCommand struct {
	connectionFlags
	Authority string         `required:"" type:"path" placeholder:"DIR" help:"Directory that init created, or DIR/tls of a local cluster."`
	All       bool           `help:"Also renew the certificates that are not due."`
	Lifetime  *time.Duration `placeholder:"DURATION" help:"Validity of the new certificates. The default is that of the present ones."`
}

func (c *renewCommand) Help() string {
	return "A certificate is due after half its lifetime, so run this daily. Each node makes a new key, and needs no restart. Removed nodes are left out."
}

func (c *renewCommand) Run(ctx context.Context) error {
	issuer, err := authority.Load(c.Authority)
	if err != nil {
		return err
	}
	renewal := node.Renewal{Authority: issuer, IsForced: c.All}
	if c.Lifetime != nil {
		renewal.Lifetime = *c.Lifetime
		if renewal.Lifetime < time.Second {
			return fmt.Errorf("--lifetime %v must be at least 1s", renewal.Lifetime)
		}
	}
	members, err := c.listMembers(ctx, issuer.ClusterID)
	if err != nil {
		return err
	}
	endpoint, _, err := c.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	isRenewed, failures := make([]bool, len(members)), make([]error, len(members))
	sched.RunLimited(sched.Real{}, len(members), renewalConcurrency, func(index int) {
		isRenewed[index], failures[index] = renewal.RenewCertificate(ctx, endpoint, members[index].Address)
	})
	renewedCount, failedCount := 0, 0
	for index, member := range members {
		if failures[index] != nil {
			failures[index] = fmt.Errorf("node %d (%s): %w", member.ID, member.Address, failures[index])
			failedCount++
		} else if isRenewed[index] {
			renewedCount++
		}
	}
	fmt.Printf("Certificates: %d renewed, %d not due, %d failed.\n", renewedCount, len(members)-renewedCount-failedCount, failedCount)
	return errors.Join(failures...)
}

// listMembers returns the nodes that are not removed, by a map that a control leader has confirmed.
func (c *renewCommand) listMembers(ctx context.Context, clusterID string) ([]status.Node, error) {
	current, err := c.getStatus(ctx)
	switch {
	case err != nil:
		return nil, err
	case current.ControlLeader == 0:
		return nil, fmt.Errorf("without a control leader it is unknown which nodes are removed: %s", strings.Join(current.Problems, "; "))
	case !control.MatchesClusterID(current.ClusterID, clusterID):
		return nil, fmt.Errorf("%s is the authority of cluster %s, but this is cluster %s", c.Authority, clusterID, current.ClusterID)
	}
	return slices.DeleteFunc(current.Nodes, func(member status.Node) bool { return member.State == clustermap.NodeRemoved }), nil
}
