package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
)

type nodeCheckStopCommand struct {
	connectionFlags
	IDs   []clustermap.NodeID `arg:"" optional:"" name:"id" help:"IDs of the nodes to stop together, as status shows them."`
	Racks []string            `name:"rack" placeholder:"RACK" help:"Stop all nodes of this rack as well."`
	Wait  time.Duration       `placeholder:"DURATION" help:"Wait this long for the health to become ok."`

	AllowStagingOnly bool `help:"Succeed for several nodes even if fewer than five remain. A shard then refuses puts once its staging is full."`
}

func (c *nodeCheckStopCommand) Help() string {
	return "The exit code is 0 only if every tile stays readable and writable without the nodes. " +
		"While one node of five is stopped, writes are limited to each shard's staging, and the output says so."
}

func (c *nodeCheckStopCommand) Validate() error {
	if len(c.IDs)+len(c.Racks) == 0 {
		return errors.New("a node ID or --rack is required")
	}
	return nil
}

func (c *nodeCheckStopCommand) Run(ctx context.Context) error {
	endpoint, addresses, err := c.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	for deadline := time.Now().Add(c.Wait); ; time.Sleep(time.Second) {
		verdict, err := status.CheckStop(ctx, sched.Real{}, endpoint, addresses, c.IDs, c.Racks)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, status.ErrCannotSeal) && !c.AllowStagingOnly && len(verdict.Nodes) > 1:
			// One node is the smallest stop, so the rolling restart of five nodes has no safer alternative.
			return fmt.Errorf("stopping the nodes %v is not safe: %w; stop fewer nodes, or pass --allow-staging-only", verdict.Nodes, err)
		case errors.Is(err, status.ErrCannotSeal):
			fmt.Printf("Every tile stays readable without the nodes %v, but %v. Survivable failures afterwards: %d\n", verdict.Nodes, status.ErrCannotSeal, verdict.SurvivableFailures)
			return nil
		case err == nil:
			fmt.Printf("Stopping the nodes %v is safe. Survivable failures afterwards: %d\n", verdict.Nodes, verdict.SurvivableFailures)
			return nil
		case !errors.Is(err, status.ErrNotHealthy) || time.Now().After(deadline):
			return fmt.Errorf("stopping the nodes is not known to be safe: %w", err)
		}
	}
}
