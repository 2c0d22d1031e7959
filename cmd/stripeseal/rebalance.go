package main

import (
	"context"
	"fmt"
	"os"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
)

type rebalanceCommand struct {
	connectionFlags
	Yes          bool `xor:"start" help:"Start the rebalance. Without it, only the plan is printed."`
	KeepGeometry bool `xor:"geometry" help:"Only move chunks, which writes less than widening."`
	Cancel       bool `xor:"start,geometry" help:"Stop the running rebalance. What it has done stays."`
}

func (c *rebalanceCommand) Help() string {
	return "The work continues in the cluster after the command has returned, and status shows its progress. The write budget never holds it back, but it spends that budget, which delays compaction."
}

func (c *rebalanceCommand) Run(ctx context.Context) error {
	if c.Cancel {
		_, err := c.administer(ctx, control.AdminRequest{Action: control.CancelRebalance})
		if err == nil {
			fmt.Println("The rebalance is canceled. Segments that are being moved will finish.")
		}
		return err
	}
	current, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	endpoint, _, err := c.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	plan, err := status.PlanRebalance(ctx, sched.Real{}, endpoint, current, c.KeepGeometry)
	if err != nil {
		return err
	}
	if current.Settings.Rebalance.IsRequested {
		fmt.Println("A rebalance is running. This plan is for the rest, and --yes replaces that rebalance with it.")
	}
	if plan.WrittenBytes == 0 {
		fmt.Println("No stripe needs to be moved or widened.")
		return nil
	}
	if err := plan.Print(os.Stdout); err != nil {
		return err
	}
	if !c.Yes {
		fmt.Println("Nothing was changed. Pass --yes to start.")
		return nil
	}
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.StartRebalance, Goal: plan.Goal, PlannedBytes: plan.WrittenBytes}); err != nil {
		return err
	}
	fmt.Println("The rebalance has started. `stripeseal status` shows its progress, and `stripeseal rebalance --cancel` stops it.")
	return nil
}
