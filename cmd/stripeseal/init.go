package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/durable"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/transport/authority"
	"stripeseal/internal/transport/rpc"
)

type initCommand struct {
	Authority string   `xor:"source" type:"path" placeholder:"DIR" help:"Create a certificate authority and the founding nodes' join tokens in DIR, and wait for the nodes."`
	Config    string   `xor:"source" type:"path" placeholder:"FILE" help:"Instead, use the configuration of one of the running nodes."`
	Nodes     []string `placeholder:"HOST:PORT" help:"Addresses of all founding nodes, at least 5. The default is the seeds of the authority or the configuration."`
	NoWait    bool     `help:"With --authority: exit after writing the tokens. Run init again once the nodes run."`
	certificateFlags
	initSettings
}

func (c *initCommand) Help() string {
	return "The first credential is read from " + command.AccessKeyVariable + " and " + command.SecretKeyVariable + ", or generated. " +
		"If the nodes already form a cluster, init changes nothing, so it can be repeated after an interruption."
}

func (c *initCommand) Run(ctx context.Context) error {
	if c.Authority != "" {
		return c.runWithAuthority(ctx)
	} else if c.Config == "" {
		return errors.New("either --authority or --config is required")
	}
	config, endpoint, err := openNodeEndpoint(c.Config)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	accessKey, secretKey, err := c.bootstrapCluster(ctx, endpoint, cmp.Or(config.ClusterID, rand.Text()), config.Seeds)
	if err == nil && secretKey != os.Getenv(command.SecretKeyVariable) {
		fmt.Print(formatKeys(accessKey, secretKey))
	}
	return err
}

// bootstrapCluster returns the cluster's first credential.
func (c *initCommand) bootstrapCluster(ctx context.Context, endpoint *rpc.Endpoint, clusterID string, seeds []string) (accessKey, secretKey string, err error) {
	options := control.BootstrapOptions{
		Addresses: c.Nodes, ClusterID: clusterID, ShardCount: c.Shards,
		Settings: clustermap.Settings{
			ChunkSize: control.RaiseChunkSize(int(c.ChunkSize)), RepairDelay: c.RepairDelay, ReclaimTime: c.ReclaimTime,
			SlideIndexDelay: c.SlideIndexDelay,
		},
		AccessKey: os.Getenv(command.AccessKeyVariable), SecretKey: os.Getenv(command.SecretKeyVariable),
	}
	if len(options.Addresses) == 0 {
		options.Addresses = seeds
	}
	if options.AccessKey == "" && options.SecretKey == "" {
		options.AccessKey, options.SecretKey = control.GenerateKeys()
	}
	initial, err := control.Bootstrap(ctx, sched.Real{}, endpoint, options)
	if err != nil {
		return "", "", err
	}
	reportRaisedChunkSize(c.ChunkSize, initial.Settings.ChunkSize)
	waitUntilServing(ctx, endpoint, options.Addresses)
	fmt.Fprintf(os.Stderr, "Cluster %s is initialized, with %d founding nodes and %d shards.\n", initial.ClusterID, len(initial.Nodes), len(initial.Shards))
	for key, credential := range initial.Credentials {
		accessKey, secretKey = key, credential.SecretKey
	}
	return accessKey, secretKey, nil
}

// waitUntilServing only warns at its timeout, because the caller must still save the credential.
func waitUntilServing(ctx context.Context, endpoint *rpc.Endpoint, addresses []string) {
	const timeout, pollInterval = time.Minute, 200 * time.Millisecond
	for deadline := time.Now().Add(timeout); ctx.Err() == nil; time.Sleep(pollInterval) {
		current := status.Collect(ctx, sched.Real{}, endpoint, addresses)
		if current.IsServing() {
			return
		} else if time.Now().After(deadline) {
			fmt.Fprintf(os.Stderr, "The cluster does not serve yet: %s\n", strings.Join(current.Problems, "; "))
			return
		}
	}
}

func (c *initCommand) runWithAuthority(ctx context.Context) error {
	issuer, err := authority.Load(c.Authority)
	if errors.Is(err, fs.ErrNotExist) {
		issuer, err = c.createAuthority()
	} else if err == nil && len(c.Nodes) > 0 && !slices.Equal(c.Nodes, issuer.Seeds) {
		err = fmt.Errorf("--nodes differs from the seeds %v of the authority in %s; use join-token to add a machine", issuer.Seeds, c.Authority)
	}
	if err == nil {
		err = c.mergeWithFile(filepath.Join(c.Authority, "init.json"))
	}
	if err != nil || c.NoWait {
		return err
	}
	// The file may have a rotated credential, and bootstrap nodes may have been removed.
	if _, err := os.Stat(c.getEnvironmentPath()); err == nil {
		fmt.Fprintf(os.Stderr, "Cluster %s is already initialized; see %s.\n", issuer.ClusterID, c.getEnvironmentPath())
		return nil
	}
	tlsConfig, err := issuer.NewDialerConfig()
	if err != nil {
		return err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{NodeSecret: issuer.NodeSecret, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	fmt.Fprintf(os.Stderr, "Waiting for %d founding nodes.\n", len(issuer.Seeds))
	for lastFailure := ""; ; {
		accessKey, secretKey, err := c.bootstrapCluster(ctx, endpoint, issuer.ClusterID, issuer.Seeds)
		switch {
		case err == nil:
			return c.saveEnvironment(issuer.Seeds, accessKey, secretKey)
		case ctx.Err() != nil:
			return errors.New("interrupted; run the same command to continue")
		case !errors.Is(err, rpc.ErrNotSent):
			return err
		case err.Error() != lastFailure:
			lastFailure = err.Error()
			fmt.Fprintf(os.Stderr, "Still waiting for:\n%v\n", err)
		}
	}
}

func (c *initCommand) createAuthority() (*authority.Authority, error) {
	failures := []error{control.ValidateLayout(len(c.Nodes), 1, control.DefaultSettings)}
	for index, address := range c.Nodes {
		if failures = append(failures, node.CheckAddress("--nodes", address)); slices.Contains(c.Nodes[:index], address) {
			failures = append(failures, fmt.Errorf("--nodes lists %s twice", address))
		}
	}
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	issuer, err := authority.Create(c.Authority, authority.Cluster{ClusterID: rand.Text(), NodeSecret: rand.Text(), Seeds: c.Nodes, SharedNames: c.Names})
	if err != nil {
		return nil, err
	}
	tokenDirectory := filepath.Join(c.Authority, "tokens")
	if err := durable.MkdirAll(tokenDirectory, 0o700); err != nil {
		return nil, err
	}
	for _, address := range c.Nodes {
		token, err := issuer.IssueJoinToken(address, nil, c.Lifetime)
		if err == nil {
			err = durable.WriteFile(filepath.Join(tokenDirectory, address), []byte(token+"\n"), 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(os.Stderr, "%s has a token for each machine. Give it to `stripeseal join` there, and start the node.\n", tokenDirectory)
	return issuer, nil
}

func (c *initCommand) getEnvironmentPath() string { return filepath.Join(c.Authority, "admin.env") }

func (c *initCommand) saveEnvironment(seeds []string, accessKey, secretKey string) error {
	path := c.getEnvironmentPath()
	caFile := strings.ReplaceAll(filepath.Join(c.Authority, authority.CertificateFileName), "'", `'\''`)
	content := fmt.Sprintf("%s=%s\n%s='%s'\n%s", addressVariable, strings.Join(seeds[:clustermap.VoterCount], ","), caFileVariable, caFile, formatKeys(accessKey, secretKey))
	if err := durable.WriteFile(path, []byte(content), 0o600); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s has the environment variables for the other commands, with the admin credential.\n", path)
	return nil
}
