package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"

	"stripeseal/internal/localcluster"
	"stripeseal/internal/sched"
	"stripeseal/internal/status"
)

type statusCommand struct {
	connectionFlags
	JSON bool `name:"json" help:"Print JSON, with the counters of every node and device."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	current, err := c.getStatus(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		if current.CountersTime.IsZero() && c.Directory == "" {
			return encoder.Encode(map[string]any{"health": current.Health, "problems": current.Problems})
		}
		return encoder.Encode(current)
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

func (f *connectionFlags) getStatus(ctx context.Context) (*status.Status, error) {
	if f.Directory != "" {
		cluster, err := localcluster.Load(f.Directory)
		if err != nil {
			return nil, err
		}
		return cluster.GetStatusWithLastCounters(ctx)
	}
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	current := status.Collect(ctx, sched.Real{}, endpoint, addresses)
	if current.IsDenied {
		return nil, errors.New(strings.Join(current.Problems, "; "))
	}
	return current, ctx.Err()
}
