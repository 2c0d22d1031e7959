package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"

	"stripeseal/internal/bench"
	"stripeseal/internal/bench/target"
	"stripeseal/internal/heap"
	"stripeseal/internal/localcluster"
	"stripeseal/internal/node"
)

// benchHeapHeadroom makes collections rare. Each delays all requests by 10 to 20 ms, which would be
// reported as the latency of the cluster.
const benchHeapHeadroom = 2 << 30

type benchCommand struct {
	connectionFlags
	UsesS3     bool     `name:"s3" help:"Use the S3 endpoints of the cluster instead of the Go client."`
	Endpoints  []string `name:"endpoint" placeholder:"URL" help:"Use these S3 endpoints. Without --dir, the credential is read from STRIPESEAL_ACCESS_KEY and STRIPESEAL_SECRET_KEY."`
	Region     string   `default:"us-east-1" help:"Region of S3 signatures."`
	Bucket     string   `default:"bench" help:"Bucket to write to; it is created if needed."`
	JSON       bool     `name:"json" help:"Print the report as JSON."`
	CPUProfile string   `name:"cpu-profile" type:"path" placeholder:"FILE" help:"Write a CPU profile of the generator."`
	bench.Config
}

func (c *benchCommand) Run(ctx context.Context) error {
	heap.KeepHeadroom(benchHeapHeadroom)
	var monitor *bench.Monitor
	if c.Directory != "" || len(c.Addresses) > 0 || len(c.Endpoints) == 0 && os.Getenv(addressVariable) != "" {
		monitor = &bench.Monitor{GetStatus: c.getStatus, Directory: c.Directory}
	} else if len(c.Endpoints) == 0 {
		return errors.New("one of --dir, --address or --endpoint is required")
	}
	if c.UsesS3 || len(c.Endpoints) > 0 {
		if c.Mode != bench.ModeSingle {
			return fmt.Errorf("--mode %s requires the Go client; S3 has only --mode single", c.Mode)
		}
		c.PreloadMode = bench.ModeSingle
		store, err := c.openS3(ctx)
		if err != nil {
			return err
		}
		return c.runWorkload(ctx, store, monitor)
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return c.runWorkload(ctx, target.Native{Client: connection, Bucket: c.Bucket}, monitor)
}

func (c *benchCommand) openS3(ctx context.Context) (_ *target.S3, err error) {
	config := target.S3Config{
		Endpoints: c.Endpoints, Bucket: c.Bucket, Region: c.Region,
		AccessKey: os.Getenv(accessKeyVariable), SecretKey: os.Getenv(secretKeyVariable),
	}
	if c.Directory != "" {
		cluster, err := localcluster.Load(c.Directory)
		if err != nil {
			return nil, err
		}
		config.AccessKey, config.SecretKey, c.TLSCA = cluster.AccessKey, cluster.SecretKey, cluster.CAFile
	}
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, fmt.Errorf("S3 without --dir requires the environment variables %s and %s", accessKeyVariable, secretKeyVariable)
	}
	if config.TLS, err = node.LoadClientTLS(c.TLSCA); err != nil {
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

func (c *benchCommand) runWorkload(ctx context.Context, store target.Target, monitor *bench.Monitor) error {
	runner, err := bench.NewRunner(c.Config, store, monitor)
	if err != nil {
		return err
	}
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
