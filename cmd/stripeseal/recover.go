package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/node"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/rpc"
)

type recoverCommand struct {
	connectionFlags
	nodeSecretFlags
	Nodes        []string             `placeholder:"HOST:PORT" help:"With --authority or --config: the addresses of all nodes. The default is the seeds."`
	AbandonShard []clustermap.ShardID `placeholder:"ID" help:"Let a shard that has neither a copy nor a checkpoint restart empty. That discards all of its tiles."`
	AbandonNode  []clustermap.NodeID  `placeholder:"ID" help:"Give up any newer checkpoint on the missing capacity disks of a node. If it does not answer, it must be stopped, not merely cut off."`
	Yes          bool                 `help:"Execute the plan. Without this flag, nothing is changed."`
}

func (c *recoverCommand) Help() string {
	return "Each group without a quorum continues from its best surviving or set-aside copy, or else from its checkpoint on the capacity disks, and its members that do not answer are fenced permanently. " +
		"The last changes may be lost, so first start every node that still has its SSD. With --dir, --yes first starts the stopped nodes whose SSD state is gone, or all if the cluster is down."
}

func (c *recoverCommand) Run(ctx context.Context) error {
	command := &recovery.Command{Scheduler: sched.Real{}, Output: os.Stdout, AbandonedShards: c.AbandonShard, AbandonedNodes: c.AbandonNode}
	command.CommandLine = shellescape.QuoteCommand(os.Args)
	var endpoint *rpc.Endpoint
	var err error
	switch {
	case c.hasNodeSecret():
		var connection nodeConnection
		connection, err = c.connectAsNode()
		endpoint, command.Addresses, command.NodeSecrets = connection.endpoint, connection.seeds, connection.secrets
	case len(c.Nodes) > 0:
		return errors.New("--nodes requires --authority or --config")
	case c.Directory != "":
		endpoint, err = c.connectToLocalCluster(command)
	default:
		endpoint, command.Addresses, err = c.openEndpoint()
	}
	if err != nil {
		return err
	}
	defer endpoint.Close()
	command.Transport = endpoint
	if len(c.Nodes) > 0 {
		command.Addresses = c.Nodes
	}
	return command.Recover(ctx, c.Yes)
}

func (c *recoverCommand) connectToLocalCluster(command *recovery.Command) (*rpc.Endpoint, error) {
	cluster, err := localcluster.Load(c.Directory)
	if err != nil {
		return nil, err
	}
	if err := c.startLocalNodes(cluster); err != nil {
		return nil, err
	}
	command.Addresses, command.NodeSecrets = cluster.GetClientConfig().Addresses, []string{cluster.NodeSecret}
	return cluster.OpenNodeEndpoint()
}

func (f *connectionFlags) runRecoveryCommand(run func(command *recovery.Command) error) error {
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return run(&recovery.Command{Scheduler: sched.Real{}, Transport: endpoint, Addresses: addresses, Output: os.Stdout})
}

// startLocalNodes starts the nodes that have no SSD state, or all if none runs. Without --yes it only names them,
// unless no node has any state: the plan then needs them to read the capacity disks.
func (c *recoverCommand) startLocalNodes(cluster *localcluster.Cluster) error {
	var stopped, empty []int
	for index := range cluster.Nodes {
		if !cluster.IsRunning(index) {
			stopped = append(stopped, index)
		}
		if entries, _ := os.ReadDir(node.GetStateDirectory(cluster.Nodes[index].Directory)); len(entries) == 0 || cluster.IsRemoved(index) {
			empty = append(empty, index)
		}
	}
	for _, index := range stopped {
		switch {
		case cluster.IsRemoved(index), len(stopped) < len(cluster.Nodes) && !slices.Contains(empty, index):
		case c.Yes || len(empty) == len(cluster.Nodes):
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
	Tiles   bool `help:"Print the bucket and the quoted key of each tile instead."`
	Salvage bool `help:"First make the tiles readable that have lost only their listing table. They lose their content headers and metadata."`
}

func (c *unreadableCommand) Help() string {
	return "These are the staged tiles that are lost, and the tiles on missing chunks of stripes that lack more than their parity. Chunks on nodes that are down count as missing."
}

func (c *unreadableCommand) Run(ctx context.Context) error {
	return c.runRecoveryCommand(func(command *recovery.Command) error {
		if c.Salvage {
			count, err := command.SalvageTiles(ctx)
			fmt.Fprintf(os.Stderr, "salvaged %d tiles\n", count)
			if err != nil {
				return err
			}
		}
		return command.PrintUnreadable(ctx, c.Tiles)
	})
}
