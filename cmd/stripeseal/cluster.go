package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/tools/localcluster"
)

type clusterCommand struct {
	Up        clusterUpCommand        `cmd:"" help:"Create a cluster, or start the stopped nodes of an existing one."`
	StartNode clusterStartNodeCommand `cmd:"" help:"Start one stopped node, an empty one if its directory is gone."`
	AddNode   clusterAddNodeCommand   `cmd:"" help:"Add empty nodes to a running cluster."`
	Down      clusterDownCommand      `cmd:"" help:"Stop all nodes. Their data stays."`
}

type directoryFlag struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory of the cluster."`
}

type clusterUpCommand struct {
	directoryFlag
	Detach          bool                    `help:"Exit once the cluster serves, and leave the nodes running."`
	Nodes           int                     `placeholder:"12" help:"Number of nodes, at least 5."`
	BasePort        int                     `placeholder:"PORT" help:"Node INDEX uses PORT+2*INDEX for the Go client and the next port for S3. The default is a free range."`
	Shards          int                     `placeholder:"N" help:"Number of shards. The default is 8 for each node."`
	ChunkSize       bytesize.Size           `placeholder:"2MiB" help:"Largest chunk on a capacity disk, at least 64KiB. A tile holds at most twice this, and at most 4 MiB."`
	CapacityDir     string                  `type:"path" placeholder:"DIR2" help:"Directory for all capacity-disk files. The default is each node's directory."`
	CapacitySize    bytesize.Size           `placeholder:"16GiB" help:"Total size of a node's 4 capacity disks, which are sparse files."`
	CacheSize       bytesize.Size           `placeholder:"256MiB" help:"Size of a node's caches."`
	JournalSize     bytesize.Size           `placeholder:"SIZE" help:"Limit of a node's journal. The default is 24 GiB divided among the nodes, from 128 MiB to 2 GiB each."`
	Throttle        bool                    `help:"Limit the disks to those of the reference node: 4 HDDs and one SSD."`
	VolatileWrites  bool                    `help:"Keep unsynced writes in memory, so that SIGKILL acts as a power failure."`
	RepairDelay     time.Duration           `placeholder:"20s" help:"Time for which a node is down before its data is rebuilt."`
	SlideIndexDelay time.Duration           `placeholder:"6h" help:"Time without a change after which a slide gets its compact slide index."`
	ReclaimTime     time.Duration           `placeholder:"10m" help:"Time within which segments that are at least one third dead are reclaimed, as far as the write budget allows."`
	DisablePacing   bool                    `help:"Run compaction and repair at full speed, whatever the foreground load."`
	StagingCode     replication.StagingCode `placeholder:"auto" help:"Widest code of staged tiles: auto, 3+2, 2+2 or copies."`
	Pprof           bool                    `help:"Serve pprof on a third port of each node."`
	TLS             bool                    `name:"tls" help:"Use TLS, with the CA certificate DIR/tls/ca.crt."`
}

// Validate rejects an explicit zero, which localcluster.Options would read as the default.
func (c *clusterUpCommand) Validate(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		if flag := element.Flag; flag != nil && flag.Target.CanInt() && flag.Target.Int() <= 0 {
			return fmt.Errorf("--%s must be positive", flag.Name)
		}
	}
	return nil
}

func (c *clusterUpCommand) Run(ctx context.Context) error {
	cluster, err := localcluster.Up(ctx, localcluster.Options{
		Directory: c.Directory, NodeCount: c.Nodes, BasePort: c.BasePort, ShardCount: c.Shards, ChunkSize: int(c.ChunkSize),
		CapacityDirectory: c.CapacityDir, CapacitySize: int64(c.CapacitySize), CacheSize: int64(c.CacheSize), JournalSize: int64(c.JournalSize),
		SlideIndexDelay: c.SlideIndexDelay,
		IsThrottled:     c.Throttle, IsVolatile: c.VolatileWrites, RepairDelay: c.RepairDelay, ReclaimTime: c.ReclaimTime, IsProfiled: c.Pprof, UsesTLS: c.TLS,
		IsPacingDisabled: c.DisablePacing, StagingCode: c.StagingCode,
	})
	if err != nil {
		return err
	}
	reportRaisedChunkSize(c.ChunkSize, cluster.Options.ChunkSize)
	fmt.Printf("The cluster serves, with %d nodes and %d shards.\n", len(cluster.Nodes), cluster.Options.ShardCount)
	fmt.Printf("  S3 endpoint:        %s\n", cluster.Nodes[0].S3Endpoint)
	fmt.Printf("  Go client address:  %s\n", cluster.Nodes[0].Address)
	fmt.Printf("  Status page:        %s%s (log in with the two keys)\n", cluster.Nodes[0].S3Endpoint, s3.ExtraPathPrefix)
	fmt.Printf("  Credentials:        access_key and secret_key in %s\n", filepath.Join(c.Directory, "cluster.json"))
	if c.Detach {
		fmt.Printf("Stop it with: stripeseal cluster down --dir %s\n", c.Directory)
		return nil
	}
	fmt.Println("Press Ctrl-C to stop it.")
	if cluster.WaitUntilDown(ctx); ctx.Err() == nil {
		return nil
	}
	return stopCluster(context.WithoutCancel(ctx), cluster)
}

// stopCluster first records the counters that status shows while the cluster is down.
func stopCluster(ctx context.Context, cluster *localcluster.Cluster) error {
	_, err := cluster.GetStatusWithLastCounters(ctx)
	return errors.Join(err, cluster.Down())
}

type clusterStartNodeCommand struct {
	directoryFlag
	Index int `arg:"" help:"Index in the nodes of cluster.json, from 0. The node's ID in status is INDEX+1."`
}

func (c *clusterStartNodeCommand) Run() error {
	cluster, err := localcluster.Load(c.Directory)
	if err != nil {
		return err
	}
	if err := cluster.StartNode(c.Index); err != nil {
		return err
	}
	fmt.Printf("Node %d is running with pid %d.\n", c.Index, cluster.Nodes[c.Index].PID)
	return nil
}

type clusterAddNodeCommand struct {
	directoryFlag
	Count int `default:"1" help:"Number of nodes to add."`
}

func (c *clusterAddNodeCommand) Run(ctx context.Context) error {
	if c.Count < 1 {
		return fmt.Errorf("--count %d must be positive", c.Count)
	}
	cluster, err := localcluster.Load(c.Directory)
	if err != nil {
		return err
	}
	for range c.Count {
		index, err := cluster.AddNode(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("Node %d has joined with ID %d and serves S3 at %s.\n", index, index+1, cluster.Nodes[index].S3Endpoint)
	}
	return nil
}

type clusterDownCommand struct{ directoryFlag }

func (c *clusterDownCommand) Run(ctx context.Context) error {
	cluster, err := localcluster.Load(c.Directory)
	if err != nil {
		return err
	}
	if err := stopCluster(ctx, cluster); err != nil {
		return err
	}
	fmt.Println("All nodes are stopped.")
	return nil
}
