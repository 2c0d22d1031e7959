package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"stripeseal/internal/localcluster"
	"stripeseal/internal/node"
	"stripeseal/internal/recovery"
	"stripeseal/internal/sched"
)

type recoverCommand struct {
	connectionFlags
	Yes bool `help:"Execute the plan. Without this flag, nothing is changed."`
}

func (c *recoverCommand) Help() string {
	return "Each group without a quorum continues from its best surviving or set-aside copy, and its members that do not answer are fenced for good. " +
		"The last changes may be lost, so first start every node that still has its SSD. With --dir, --yes first starts the stopped nodes whose SSD state is gone, or all if the cluster is down."
}

func (c *recoverCommand) Run(ctx context.Context) error {
	if c.Directory != "" {
		if err := c.startLocalNodes(); err != nil {
			return err
		}
	}
	return c.runRecoveryCommand(func(command *recovery.Command) error { return command.Recover(ctx, c.Yes) })
}

func (f *connectionFlags) runRecoveryCommand(run func(command *recovery.Command) error) error {
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return run(&recovery.Command{Scheduler: sched.Real{}, Transport: endpoint, Addresses: addresses, Output: os.Stdout})
}

// startLocalNodes starts the nodes that have no SSD state, or all if none runs. Without --yes it only names them.
func (c *recoverCommand) startLocalNodes() error {
	cluster, err := localcluster.Load(c.Directory)
	if err != nil {
		return err
	}
	var stopped []int
	for index := range cluster.Nodes {
		if !cluster.IsRunning(index) {
			stopped = append(stopped, index)
		}
	}
	for _, index := range stopped {
		_, err := os.Stat(node.GetStateDirectory(cluster.Nodes[index].Directory))
		switch {
		case len(stopped) < len(cluster.Nodes) && !errors.Is(err, fs.ErrNotExist):
		case c.Yes:
			if err := cluster.StartNode(index); err != nil {
				return err
			}
			fmt.Printf("Started node %d.\n", index+1)
		default:
			fmt.Printf("Node %d is stopped, and --yes would start it first.\n", index+1)
		}
	}
	return nil
}

type unreadableCommand struct {
	connectionFlags
	Tiles bool `help:"Print the bucket and the quoted key of each tile instead."`
}

func (c *unreadableCommand) Help() string {
	return "These are the staged tiles that are lost, and the tiles on missing chunks of stripes that lack more than their parity. Chunks on nodes that are down count as missing."
}

func (c *unreadableCommand) Run(ctx context.Context) error {
	return c.runRecoveryCommand(func(command *recovery.Command) error { return command.PrintUnreadable(ctx, c.Tiles) })
}
