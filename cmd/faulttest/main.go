// Faulttest checks Stripeseal's promises from the clients' record while machines fail.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest"
	"stripeseal/internal/tools/localcluster"
)

type commandLine struct {
	Run   runCommand   `cmd:"" help:"Start a cluster on this machine, inject faults under load, and check the record."`
	Load  loadCommand  `cmd:"" help:"Load an empty cluster that runs elsewhere, and check the record. It injects no faults."`
	Check checkCommand `cmd:"" help:"Check an existing record."`
}

type runFlags struct {
	Directory string        `name:"dir" required:"" type:"path" placeholder:"DIR" help:"New directory for the record."`
	Seed      uint64        `default:"1" help:"Seed of the faults and requests."`
	Duration  time.Duration `default:"30m" help:"Duration of the load."`
}

func (f runFlags) getOptions() faulttest.Options {
	return faulttest.Options{RecordDirectory: f.Directory, Seed: f.Seed, Duration: f.Duration, Progress: os.Stderr}
}

type runCommand struct {
	runFlags
	Executable         string   `required:"" type:"existingfile" placeholder:"FILE" help:"The stripeseal binary."`
	PreviousExecutable string   `type:"existingfile" placeholder:"FILE" help:"The binary of the previous release. The cluster starts with it, and is upgraded, rolled back and finalized between the faults."`
	Nodes              int      `default:"12" help:"Number of nodes, at least 8."`
	BasePort           int      `placeholder:"PORT" help:"First port of the nodes. The default is a free range."`
	Faults             []string `placeholder:"NAME" help:"Faults to inject, each at least once. The default is all."`
}

func (c *runCommand) Run(ctx context.Context) error {
	if c.Nodes < 8 {
		return fmt.Errorf("--nodes is %d, expected at least 8", c.Nodes)
	}
	if _, err := os.Stat(c.Directory); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--dir %s must not exist", c.Directory)
	}
	options := faulttest.GetClusterOptions(c.Directory, c.Nodes)
	options.Executable, options.BasePort = cmp.Or(c.PreviousExecutable, c.Executable), c.BasePort
	cluster, err := localcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "The node logs are in %s.\n", filepath.Dir(cluster.Nodes[0].LogFile))
	return errors.Join(printReport(c.injectFaults(ctx, cluster)), cluster.Down())
}

func (c *runCommand) injectFaults(ctx context.Context, cluster *localcluster.Cluster) (*faulttest.Report, error) {
	if c.PreviousExecutable != "" {
		if len(c.Faults) == 0 {
			c.Faults = faulttest.ListMixedFaultNames()
		}
		return faulttest.RunUpgrade(ctx, cluster, c.Executable, c.Faults, c.getOptions())
	}
	if len(c.Faults) == 0 {
		c.Faults = faulttest.ListFaultNames()
	}
	return faulttest.RunFaults(ctx, cluster, c.Faults, c.getOptions())
}

type loadCommand struct {
	runFlags
	Addresses   []string `required:"" placeholder:"HOST:PORT" help:"Addresses of all nodes."`
	S3Addresses []string `name:"s3-addresses" required:"" placeholder:"HOST:PORT" help:"Addresses of their gateways, in the order of the node IDs."`
	AccessKey   string   `required:"" env:"STRIPESEAL_ACCESS_KEY" help:"Access key of an admin credential."`
	SecretKey   string   `required:"" env:"STRIPESEAL_SECRET_KEY" help:"Its secret key."`
}

func (c *loadCommand) Run(ctx context.Context) error {
	target := faulttest.Target{Client: client.Config{Addresses: c.Addresses, AccessKey: c.AccessKey, SecretKey: c.SecretKey}, S3Addresses: c.S3Addresses}
	return printReport(faulttest.RunLoad(ctx, target, c.getOptions()))
}

type checkCommand struct {
	Directory string `name:"dir" required:"" type:"existingdir" placeholder:"DIR" help:"Directory of the record."`
}

func (c *checkCommand) Run() error { return printReport(faulttest.CheckRecord(c.Directory)) }

func printReport(report *faulttest.Report, err error) error {
	if err != nil {
		return err
	}
	report.Print(os.Stdout)
	if len(report.Violations) > 0 {
		return fmt.Errorf("the record has %d violations", len(report.Violations))
	}
	return nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal has its default effect.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(&commandLine{},
		kong.Name("faulttest"),
		kong.Description("Check Stripeseal's promises from the clients' record while machines fail. The exit status is 1 if a promise is broken."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
