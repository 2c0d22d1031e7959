package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/transport/rpc"
)

const (
	serveTimeout = 2 * time.Minute
	// redundancyTimeout is how long Up waits for full redundancy once every shard serves.
	redundancyTimeout = 5 * time.Second
	statusInterval    = 100 * time.Millisecond
)

// Up creates the cluster in options.Directory or loads it, starts every stopped node, and returns
// once every shard serves. After an error it stops the nodes that it has started.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.resolvePaths(); err != nil {
		return nil, err
	}
	cluster, err := loadOrCreate(options)
	if err != nil {
		return nil, err
	}
	cluster.Options.Executable = options.Executable
	startup := &startup{cluster: cluster}
	if err := startup.run(ctx); err != nil {
		return nil, errors.Join(err, cluster.stopNodes(startup.started))
	}
	return cluster, nil
}

func loadOrCreate(options Options) (*Cluster, error) {
	cluster, err := Load(options.Directory)
	if err == nil {
		return cluster, options.checkConflicts(cluster.Options)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.BasePort == 0 {
		options.BasePort, err = FindFreePorts(options.getPortCount())
	} else {
		err = checkPorts(options.BasePort, options.getPortCount())
	}
	if err != nil {
		return nil, err
	}
	cluster = newCluster(options)
	if err := cluster.buildNodeConfig(0).Validate(); err != nil {
		return nil, err
	}
	for _, member := range cluster.Nodes {
		for _, path := range append([]string{member.Directory}, member.CapacityDevices...) {
			if _, err := os.Lstat(path); err == nil {
				return nil, fmt.Errorf("%s exists, but %s has no cluster.json; remove it or use another directory", path, options.Directory)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	if err := os.MkdirAll(cmp.Or(options.CapacityDirectory, options.Directory), 0o700); err != nil {
		return nil, err
	}
	lock, err := lockCluster(options.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := Load(options.Directory); err == nil {
		return nil, fmt.Errorf("another process is creating a cluster in %s", options.Directory)
	}
	if err := cluster.createCertificates(); err != nil {
		return nil, err
	}
	return cluster, cluster.save()
}

// startup is the state of one call of Up.
type startup struct {
	cluster *Cluster
	started []int
}

func (s *startup) run(ctx context.Context) error {
	cluster := s.cluster
	if cluster.IsInitialized && !slices.ContainsFunc(cluster.Nodes, func(member Node) bool {
		_, err := os.Stat(node.GetStateDirectory(member.Directory))
		return err == nil
	}) {
		return fmt.Errorf("the state directories of all nodes are gone; restore them from the capacity disks with `stripeseal recover --dir %[1]s`, or remove %[1]s to create a new cluster", cluster.Options.Directory)
	}
	if err := s.startStoppedNodes(ctx); err != nil {
		return err
	}
	if !cluster.IsInitialized {
		if err := cluster.initialize(ctx); err != nil {
			return err
		}
	}
	return s.waitUntilServing(ctx)
}

// startStoppedNodes starts each node at most once. It is called repeatedly, because a node that
// was killed just before Up still counts as running at first.
func (s *startup) startStoppedNodes(ctx context.Context) error {
	stopped := slices.DeleteFunc(s.cluster.listNodes(false), s.cluster.IsRemoved)
	if len(stopped) == 0 {
		return nil
	}
	for _, index := range stopped {
		if slices.Contains(s.started, index) {
			return s.cluster.describeExit(index)
		}
	}
	s.started = append(s.started, stopped...)
	return s.cluster.startNodes(ctx, stopped)
}

// OpenNodeEndpoint returns a transport with the permissions of a node. The caller closes it.
func (c *Cluster) OpenNodeEndpoint() (*rpc.Endpoint, error) {
	return c.buildNodeConfig(0).OpenEndpoint()
}

func (c *Cluster) initialize(ctx context.Context) error {
	endpoint, err := c.OpenNodeEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if _, err := control.Bootstrap(ctx, sched.Real{}, endpoint, control.BootstrapOptions{
		Addresses: c.getAddresses(), ClusterID: c.ClusterID, ShardCount: c.Options.ShardCount,
		Settings: c.Options.getSettings(), AccessKey: c.AccessKey, SecretKey: c.SecretKey,
	}); err != nil {
		return err
	}
	lock, err := lockCluster(c.Options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	c.IsInitialized = true
	return c.save()
}

func (s *startup) waitUntilServing(ctx context.Context) error {
	endpoint, err := s.cluster.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	deadline := time.Now().Add(serveTimeout)
	for ; ctx.Err() == nil; time.Sleep(statusInterval) {
		current := status.Collect(ctx, sched.Real{}, endpoint, s.cluster.getAddresses())
		if err := s.startStoppedNodes(ctx); err != nil {
			return err
		}
		isServing, isExpired := current.IsServing(), time.Now().After(deadline)
		switch {
		case current.IsOKExceptForLostTiles() || (isServing && isExpired):
			return nil
		case isExpired && time.Since(deadline) > redundancyTimeout:
			return fmt.Errorf("the cluster does not serve: %s; see the logs in %s/logs", strings.Join(current.Problems, "; "), s.cluster.Options.Directory)
		case isServing && time.Until(deadline) > redundancyTimeout:
			deadline = time.Now().Add(redundancyTimeout)
		}
	}
	return ctx.Err()
}
