package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/heap"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/tools/bench"
	"stripeseal/internal/tools/bench/target"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/rawsocket"
)

// benchHeapHeadroom makes collections rare. Each delays all requests by 10 to 20 ms, which would be
// reported as the latency of the cluster.
const benchHeapHeadroom = 2 << 30

type benchCommand struct {
	connectionFlags
	UsesS3         bool          `name:"s3" help:"Use the S3 endpoints of the cluster instead of the Go client."`
	Endpoints      []string      `name:"endpoint" placeholder:"URL" help:"Use these S3 endpoints. Without --dir, the credential is read from STRIPESEAL_ACCESS_KEY and STRIPESEAL_SECRET_KEY."`
	Region         string        `default:"us-east-1" help:"Region of S3 signatures."`
	S3Timeout      time.Duration `name:"s3-timeout" default:"30s" help:"Timeout of each attempt of an S3 request."`
	S3Retries      uint8         `name:"s3-retries" help:"Repeat a failed S3 request up to this many times, with the backoff of the AWS SDKs."`
	Bucket         string        `default:"bench" help:"Bucket to write to; it is created if needed."`
	BulkCredential string        `enum:"same,own" default:"same" help:"Credential of --samplers and --bulk-scans: ${enum}. With own, one is created for the run."`
	JSON           bool          `name:"json" help:"Print the report as JSON."`
	CPUProfile     string        `name:"cpu-profile" type:"path" placeholder:"FILE" help:"Write a CPU profile of the generator."`
	bench.Config
}

func (c *benchCommand) Run(ctx context.Context) error {
	heap.KeepHeadroom(benchHeapHeadroom)
	rawsocket.ReserveDescriptors()
	var monitor *bench.Monitor
	if c.Directory != "" || len(c.Addresses) > 0 || len(c.Endpoints) == 0 && os.Getenv(addressVariable) != "" {
		monitor = &bench.Monitor{GetStatus: c.getStatus, Directory: c.Directory}
	} else if len(c.Endpoints) == 0 {
		return errors.New("one of --dir, --address or --endpoint is required")
	}
	if c.usesS3() {
		if c.Mode != bench.ModeSingle {
			return fmt.Errorf("--mode %s requires the Go client; S3 has only --mode single", c.Mode)
		}
		c.PreloadMode = bench.ModeSingle
	}
	store, closeStore, err := c.openTarget(ctx, keyPair{})
	if err != nil {
		return err
	}
	defer closeStore()
	runner, err := bench.NewRunner(c.Config, store, monitor)
	if err != nil {
		return err
	}
	if c.HasBulkReaders() {
		return c.runWithBulkReaders(ctx, runner)
	}
	return c.runWorkload(ctx, runner)
}

// keyPair replaces the credential of the command, unless it is the zero value.
type keyPair struct{ accessKey, secretKey string }

func (c *benchCommand) usesS3() bool { return c.UsesS3 || len(c.Endpoints) > 0 }

// runWithBulkReaders gives the bulk readers their own connections, as another process would have.
func (c *benchCommand) runWithBulkReaders(ctx context.Context, runner *bench.Runner) (err error) {
	var keys keyPair
	if c.BulkCredential == "own" {
		keys.accessKey, keys.secretKey = control.GenerateKeys()
		credential := clustermap.Credential{SecretKey: keys.secretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: c.Bucket}
		if _, err := c.administer(ctx, control.AdminRequest{Action: control.CreateCredential, AccessKey: keys.accessKey, Credential: credential}); err != nil {
			return fmt.Errorf("create the credential for --bulk-credential own: %w", err)
		}
		defer func() {
			_, revokeError := c.administer(context.WithoutCancel(ctx), control.AdminRequest{Action: control.RevokeCredential, AccessKey: keys.accessKey})
			err = errors.Join(err, revokeError)
		}()
	}
	store, closeStore, err := c.openTarget(ctx, keys)
	if err != nil {
		return err
	}
	defer closeStore()
	runner.BulkTarget = store
	return c.runWorkload(ctx, runner)
}

func (c *benchCommand) openTarget(ctx context.Context, keys keyPair) (store target.Target, closeStore func(), err error) {
	if c.usesS3() {
		store, err = c.openS3(ctx, keys)
		return store, func() {}, err
	}
	config, err := c.getClientConfig()
	if err != nil {
		return nil, nil, err
	}
	config.AccessKey, config.SecretKey = cmp.Or(keys.accessKey, config.AccessKey), cmp.Or(keys.secretKey, config.SecretKey)
	connection, err := client.Dial(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	return target.Native{Client: connection, Bucket: c.Bucket}, func() { _ = connection.Close() }, nil
}

func (c *benchCommand) openS3(ctx context.Context, keys keyPair) (_ *target.S3, err error) {
	config := target.S3Config{
		Endpoints: c.Endpoints, Bucket: c.Bucket, Region: c.Region, Timeout: c.S3Timeout, RetryCount: int(c.S3Retries),
		AccessKey: os.Getenv(command.AccessKeyVariable), SecretKey: os.Getenv(command.SecretKeyVariable),
	}
	if c.Directory != "" {
		cluster, err := localcluster.Load(c.Directory)
		if err != nil {
			return nil, err
		}
		config.AccessKey, config.SecretKey, c.TLSCA = cluster.AccessKey, cluster.SecretKey, cluster.CAFile
	}
	config.AccessKey, config.SecretKey = cmp.Or(keys.accessKey, config.AccessKey), cmp.Or(keys.secretKey, config.SecretKey)
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, fmt.Errorf("S3 without --dir requires the environment variables %s and %s", command.AccessKeyVariable, command.SecretKeyVariable)
	}
	if config.TLS, err = tlsconfig.LoadClient(c.TLSCA); err != nil {
		return nil, err
	}
	if len(c.Endpoints) == 0 {
		current, err := c.getStatus(ctx)
		if err != nil {
			return nil, err
		}
		for _, member := range current.Nodes {
			if member.S3Endpoint != "" {
				config.Endpoints = append(config.Endpoints, member.S3Endpoint)
			}
		}
		if len(config.Endpoints) == 0 {
			return nil, fmt.Errorf("the cluster reports no S3 endpoint; its health is %s", current.Health)
		}
	}
	return target.NewS3(config)
}

func (c *benchCommand) runWorkload(ctx context.Context, runner *bench.Runner) error {
	runner.Log = func(format string, arguments ...any) { fmt.Fprintf(os.Stderr, format+"\n", arguments...) }
	if c.CPUProfile != "" {
		profile, err := os.Create(c.CPUProfile)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	report, err := runner.Run(ctx)
	if c.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	}
	if report.Run != nil {
		report.WriteTable(os.Stdout)
	}
	return err
}
