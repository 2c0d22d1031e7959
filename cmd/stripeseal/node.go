package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/BurntSushi/toml"

	"stripeseal/internal/node"
)

type nodeCommand struct {
	Start     nodeRunCommand       `cmd:"" name:"run" default:"withargs" help:"Run one node. This is the default: stripeseal node --config FILE."`
	Reload    nodeReloadCommand    `cmd:"" help:"Make the running node apply the capacity disks, key pairs and node secrets of its configuration."`
	CheckStop nodeCheckStopCommand `cmd:"" help:"Check whether nodes are safe to stop together."`
	Hold      nodeHoldCommand      `cmd:"" help:"Keep a planned stop of nodes or a rack from starting a repair."`
	Release   nodeReleaseCommand   `cmd:"" help:"End the hold of nodes or a rack."`
	Drain     nodeDrainCommand     `cmd:"" help:"Move a node's replicas and chunks to other nodes."`
	Undrain   nodeUndrainCommand   `cmd:"" help:"Cancel the drain of a node."`
	Remove    nodeRemoveCommand    `cmd:"" help:"Remove a drained or lost node permanently."`
}

type configFlag struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"TOML configuration of a node."`
}

const errorOutputTimeout = 5 * time.Second

type nodeRunCommand struct {
	configFlag
	Check bool `help:"Validate the configuration and its certificates, print its values without secrets, and exit."`
}

func (c *nodeRunCommand) Run(ctx context.Context) error {
	if !c.Check {
		err := node.Run(ctx, c.Config)
		if err != nil {
			// Printing err blocks if the reader of standard error has stalled.
			time.AfterFunc(errorOutputTimeout, func() { os.Exit(1) })
		}
		return err
	}
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if err := config.CheckFiles(); err != nil {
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
