package main

import (
	"context"
	"os"
)

type statusCommand struct {
	connectionFlags
	nodeSecretFlags
	JSON bool `name:"json" help:"Print JSON, with the counters of every node and device."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	c.applyTo(&c.connectionFlags)
	current, err := c.getStatus(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		if current.CountersTime.IsZero() && c.Directory == "" {
			return printJSON(os.Stdout, "  ", map[string]any{"health": current.Health, "problems": current.Problems})
		}
		return printJSON(os.Stdout, "  ", current)
	}
	return current.PrintSummary(os.Stdout)
}

type wearCommand struct{ connectionFlags }

func (c *wearCommand) Run(ctx context.Context) error {
	current, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	return current.PrintWear(os.Stdout)
}
