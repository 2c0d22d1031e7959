package main

import (
	"context"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

type nodeSelection struct {
	connectionFlags
	ID clustermap.NodeID `arg:"" help:"ID of the node, as status shows it."`
}

func (s *nodeSelection) changeNode(ctx context.Context, request control.AdminRequest, result string) error {
	request.Node = s.ID
	if _, err := s.administer(ctx, request); err != nil {
		return err
	}
	fmt.Printf("Node %d %s.\n", s.ID, result)
	return nil
}

type nodeDrainCommand struct {
	nodeSelection
	IsConfirmed bool `name:"yes" help:"Do not ask before a drain that leaves the other nodes nearly full."`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	if !c.IsConfirmed {
		current, err := c.getStatus(ctx)
		if err != nil {
			return err
		}
		if warning := current.CheckDrainSpace(c.ID); warning != nil {
			if err := askConfirmation(ctx, warning.Error(), "drain"); err != nil {
				return err
			}
		}
	}
	return c.changeNode(ctx, control.AdminRequest{Action: control.DrainNode}, "is draining; status shows its progress")
}

type nodeUndrainCommand struct{ nodeSelection }

func (c *nodeUndrainCommand) Run(ctx context.Context) error {
	return c.changeNode(ctx, control.AdminRequest{Action: control.UndrainNode}, "is not draining")
}

type nodeRemoveCommand struct {
	nodeSelection
	nodeSecretFlags
	Force bool `help:"Remove a node that still holds data. It counts as one failure until repair ends."`
}

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	c.applyTo(&c.connectionFlags)
	request := control.AdminRequest{Action: control.RemoveNode}
	if !c.Force {
		current, err := c.getStatus(ctx)
		if err != nil {
			return err
		}
		if err := current.CheckRemoval(c.ID); err != nil {
			return fmt.Errorf("%w, or pass --force", err)
		}
		request.CheckedVersion = current.MapVersion
	}
	return c.changeNode(ctx, request, "is removed. Its SSD and its configuration still hold the cluster's secrets: erase them, or rotate the secrets")
}
