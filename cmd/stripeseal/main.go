// Stripeseal runs and administers a distributed store for small image tiles.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine lists the commands. A Run method may take a context.Context, which is canceled by
// the first SIGINT or SIGTERM. Size flags have the type bytesize.Size.
type commandLine struct {
	Cluster    clusterCommand    `cmd:"" help:"Run a cluster on this machine."`
	Status     statusCommand     `cmd:"" help:"Show the cluster's health and counters."`
	Wear       wearCommand       `cmd:"" help:"Show the bytes written to and read from each drive."`
	Node       nodeCommand       `cmd:"" help:"Run one node, or drain or remove one."`
	Init       initCommand       `cmd:"" help:"Create a cluster from running, empty nodes."`
	Credential credentialCommand `cmd:"" help:"Create, list and revoke credentials."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal has its default effect.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(&commandLine{},
		kong.Name("stripeseal"),
		kong.Description("A distributed store for small image tiles, with low write amplification."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
