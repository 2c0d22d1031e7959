package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"stripeseal/internal/bytesize"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/node"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
)

type initCommand struct {
	configFlag
	Nodes       []string      `placeholder:"HOST:PORT" help:"Addresses of all founding nodes, at least 5. The default is the seeds of the configuration."`
	Shards      int           `placeholder:"N" help:"Number of shards. The default is 8 for each founding node."`
	ChunkSize   bytesize.Size `placeholder:"2MiB" help:"Largest chunk on a capacity disk."`
	RepairDelay time.Duration `placeholder:"10m" help:"Time for which a node is down before its data is rebuilt."`
	ReclaimTime time.Duration `placeholder:"24h" help:"Time within which compaction reclaims dead space."`
}

func (c *initCommand) Help() string {
	return "The first credential is read from " + accessKeyVariable + " and " + secretKeyVariable + ", or generated and printed. " +
		"If the nodes already form a cluster, init changes nothing, so it can be repeated after an interruption."
}

func (c *initCommand) Run(ctx context.Context) error {
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	tlsConfig, err := config.TLS.Load()
	if err != nil {
		return err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{NodeSecret: config.NodeSecret, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	options := control.BootstrapOptions{
		Addresses: c.Nodes, ClusterID: cmp.Or(config.ClusterID, rand.Text()), ShardCount: c.Shards,
		Settings:  clustermap.Settings{ChunkSize: int(c.ChunkSize), RepairDelay: c.RepairDelay, ReclaimTime: c.ReclaimTime},
		AccessKey: os.Getenv(accessKeyVariable), SecretKey: os.Getenv(secretKeyVariable),
	}
	if len(options.Addresses) == 0 {
		options.Addresses = config.Seeds
	}
	if options.AccessKey == "" && options.SecretKey == "" {
		options.AccessKey, options.SecretKey = control.GenerateKeys()
	}
	initial, err := control.Bootstrap(ctx, sched.Real{}, endpoint, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Cluster %s is initialized, with %d founding nodes and %d shards.\n", initial.ClusterID, len(initial.Nodes), len(initial.Shards))
	for accessKey, credential := range initial.Credentials {
		if credential.SecretKey != os.Getenv(secretKeyVariable) {
			printKeys(accessKey, credential.SecretKey)
		}
	}
	return nil
}
