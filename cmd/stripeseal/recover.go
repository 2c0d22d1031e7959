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
		"The last changes may be lost, so first start every node that still has its SSD. With --dir and --yes, stopped nodes whose SSD state is gone are started."
}

func (c *recoverCommand) Run(ctx context.Context) error {
	if c.Directory != "" && c.Yes {
		if err := startEmptiedNodes(c.Directory); err != nil {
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

func startEmptiedNodes(directory string) error {
	cluster, err := localcluster.Load(directory)
	if err != nil {
		return err
	}
	for index, member := range cluster.Nodes {
		if _, err := os.Stat(node.GetStateDirectory(member.Directory)); errors.Is(err, fs.ErrNotExist) && !cluster.IsRunning(index) {
			if err := cluster.StartNode(index); err != nil {
				return err
			}
			fmt.Printf("Started node %d with an empty SSD.\n", index+1)
		}
	}
	return nil
}
