package main

import (
	"context"
	"fmt"
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

type upgradeCommand struct {
	Finalize upgradeFinalizeCommand `cmd:"" help:"Raise the feature level once every node runs the new release. No node can be rolled back afterwards."`
}

type upgradeFinalizeCommand struct{ connectionFlags }

// Run checks the status first, because only that has the versions of the nodes.
func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	current, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	if len(current.Nodes) == 0 {
		return fmt.Errorf("the cluster is unavailable: %s", strings.Join(current.Problems, "; "))
	}
	level := max(clustermap.LatestLevel, current.GetHighestLevel())
	if current.FeatureLevel >= level {
		fmt.Printf("The feature level is already %d.\n", current.FeatureLevel)
		return nil
	}
	if err := current.CheckLevel(level); err != nil {
		return err
	}
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.FinalizeUpgrade, Level: level}); err != nil {
		return err
	}
	fmt.Printf("The feature level is now %d.\n", level)
	return nil
}
