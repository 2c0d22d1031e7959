package main

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/status"
)

type nodeCheckStopCommand struct {
	connectionFlags
	IDs  []clustermap.NodeID `arg:"" name:"id" help:"IDs of the nodes to stop together, as status shows them."`
	Wait time.Duration       `placeholder:"DURATION" help:"Wait this long for the health to become ok."`
}

func (c *nodeCheckStopCommand) Help() string {
	return "The exit code is 0 only if every tile stays readable and writable without the nodes."
}

func (c *nodeCheckStopCommand) Run(ctx context.Context) error {
	for deadline := time.Now().Add(c.Wait); ; time.Sleep(time.Second) {
		current, err := c.getStatus(ctx)
		if err != nil {
			return err
		}
		if current.Health != status.HealthOK && time.Now().Before(deadline) {
			continue
		}
		survivableFailures, err := current.CheckStop(c.IDs)
		if err != nil {
			return fmt.Errorf("stopping the nodes %v is not known to be safe: %w", c.IDs, err)
		}
		fmt.Printf("Stopping the nodes %v is safe. Survivable failures afterwards: %d\n", c.IDs, survivableFailures)
		return nil
	}
}
