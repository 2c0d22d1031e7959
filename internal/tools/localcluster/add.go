package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/rpc"
)

// AddNode starts a new, empty node, and returns its index once it serves. No other method of c may
// run concurrently.
func (c *Cluster) AddNode(ctx context.Context) (int, error) {
	// The lock is held until the node has its ID, which must be its index plus 1.
	lock, err := lockCluster(c.Options.Directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	stored, err := Load(c.Options.Directory)
	if err != nil {
		return 0, err
	}
	index := len(stored.Nodes)
	switch {
	case !stored.IsInitialized || len(stored.listNodes(true)) == 0:
		return 0, fmt.Errorf("the cluster in %s is not running; start it with `stripeseal cluster up`", c.Options.Directory)
	case index >= maxNodeCount:
		return 0, fmt.Errorf("the cluster has reached the limit of %d nodes for one machine", maxNodeCount)
	}
	if err := checkPorts(c.Options.getPort(index), c.Options.getPortCount()/c.Options.NodeCount); err != nil {
		return 0, err
	}
	c.Nodes = slices.Concat(stored.Nodes, []Node{{}})
	c.deriveNodes()
	if err := errors.Join(c.spawnNode(index), c.save()); err != nil {
		return 0, err
	}
	return index, c.waitUntilJoined(ctx, index)
}

func (c *Cluster) waitUntilJoined(ctx context.Context, index int) error {
	endpoint, err := c.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	waitUntil(ctx, listenTimeout, func() bool {
		_, err = rpc.CallJSON[status.NodeReport](ctx, endpoint, c.Nodes[index].Address, rpc.MethodGetReport, time.Second, status.ReportRequest{})
		return err == nil || !c.IsRunning(index)
	})
	if !c.IsRunning(index) {
		return c.describeExit(index)
	} else if err != nil {
		return fmt.Errorf("node %d is running, but has not joined: %w; see %s", index, err, c.Nodes[index].LogFile)
	}
	return nil
}
