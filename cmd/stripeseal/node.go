package main

import (
	"context"
	"fmt"
	"os"

	"github.com/BurntSushi/toml"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/node"
	"stripeseal/internal/sched"
	"stripeseal/internal/status"
)

type nodeCommand struct {
	Start     nodeRunCommand       `cmd:"" name:"run" default:"withargs" help:"Run one node. This is the default: stripeseal node --config FILE."`
	Reload    nodeReloadCommand    `cmd:"" help:"Make the running node apply the capacity disks, certificates and node secrets of its configuration."`
	CheckStop nodeCheckStopCommand `cmd:"" help:"Check whether nodes are safe to stop together."`
	Drain     nodeDrainCommand     `cmd:"" help:"Move a node's replicas and chunks to other nodes."`
	Undrain   nodeUndrainCommand   `cmd:"" help:"Cancel the drain of a node."`
	Remove    nodeRemoveCommand    `cmd:"" help:"Remove a drained or lost node permanently."`
}

type configFlag struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"TOML configuration of a node."`
}

type nodeRunCommand struct {
	configFlag
	Check bool `help:"Validate the configuration and its certificates, print its values without secrets, and exit."`
}

func (c *nodeRunCommand) Run(ctx context.Context) error {
	if !c.Check {
		return node.Run(ctx, c.Config)
	}
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if _, err := config.LoadTLS(); err != nil {
		return err
	}
	config.NodeSecret, config.AcceptedNodeSecret = "(hidden)", ""
	fmt.Println("# The configuration is valid.")
	return toml.NewEncoder(os.Stdout).Encode(config)
}

type nodeReloadCommand struct{ configFlag }

func (c *nodeReloadCommand) Run(ctx context.Context) error {
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	result, err := node.Reload(ctx, config)
	if err != nil {
		return err
	}
	fmt.Printf("The node has reloaded %s.\n", result.ConfigPath)
	for _, disk := range result.Disks {
		fmt.Printf("%s: %v\n", disk.Path, disk)
	}
	if result.NeedsRestart {
		fmt.Println("The file has other changes, which take effect at the next start.")
	}
	return nil
}

func (f *connectionFlags) administer(ctx context.Context, request control.AdminRequest) (control.AdminResponse, error) {
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return control.AdminResponse{}, err
	}
	defer endpoint.Close()
	return control.Administer(ctx, sched.Real{}, endpoint, addresses, request)
}

type nodeSelection struct {
	connectionFlags
	ID clustermap.NodeID `arg:"" help:"ID of the node, as status shows it."`
}

func (s *nodeSelection) changeNode(ctx context.Context, action control.AdminAction, result string) error {
	if _, err := s.administer(ctx, control.AdminRequest{Action: action, Node: s.ID}); err != nil {
		return err
	}
	fmt.Printf("Node %d %s.\n", s.ID, result)
	return nil
}

type nodeDrainCommand struct{ nodeSelection }

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	return c.changeNode(ctx, control.DrainNode, "is draining; status shows its progress")
}

type nodeUndrainCommand struct{ nodeSelection }

func (c *nodeUndrainCommand) Run(ctx context.Context) error {
	return c.changeNode(ctx, control.UndrainNode, "is not draining")
}

type nodeRemoveCommand struct {
	nodeSelection
	Force bool `help:"Remove a node that still holds data. It counts as one failure until repair ends."`
}

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	if !c.Force {
		current, err := c.getStatus(ctx)
		if err != nil {
			return err
		}
		for _, member := range current.Nodes {
			isRebuilt := member.State == clustermap.NodeLost && current.Health == status.HealthOK
			if member.ID == c.ID && member.State != clustermap.NodeRemoved && !member.IsDrained && !isRebuilt {
				return fmt.Errorf("node %d may still hold data; wait until status shows it as drained, or as lost with health ok, or pass --force", c.ID)
			}
		}
		if len(current.Nodes) == 0 {
			return fmt.Errorf("cannot check node %d: %s", c.ID, current.Problems[0])
		}
	}
	return c.changeNode(ctx, control.RemoveNode, "is removed. Its SSD and its configuration still hold the cluster's secrets: erase them, or rotate the secrets")
}
