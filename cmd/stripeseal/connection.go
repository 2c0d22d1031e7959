package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/rpc"
)

const (
	addressVariable = "STRIPESEAL_ADDRESS"
	caFileVariable  = "STRIPESEAL_CA_FILE"
)

// connectionFlags selects the cluster of a command. Embed it with the tag `embed:""`.
type connectionFlags struct {
	Directory string   `name:"dir" type:"path" placeholder:"DIR" xor:"connection" help:"Directory of a local cluster."`
	Addresses []string `name:"address" placeholder:"HOST:PORT" xor:"connection" help:"Nodes of a deployed cluster; the default is STRIPESEAL_ADDRESS. The credential is read from STRIPESEAL_ACCESS_KEY and STRIPESEAL_SECRET_KEY."`
	TLSCA     string   `name:"tls-ca" env:"STRIPESEAL_CA_FILE" placeholder:"FILE" help:"With --address: use TLS and trust the CA certificates in FILE."`
	// nodeSecret, unless nil, replaces the other flags in openEndpoint.
	nodeSecret *nodeSecretFlags
}

func (f *connectionFlags) getClientConfig() (client.Config, error) {
	if f.Directory != "" {
		cluster, err := localcluster.Load(f.Directory)
		if err != nil {
			return client.Config{}, err
		}
		return cluster.GetClientConfig(), nil
	}
	config := client.Config{Addresses: f.Addresses, AccessKey: os.Getenv(command.AccessKeyVariable), SecretKey: os.Getenv(command.SecretKeyVariable)}
	if len(config.Addresses) == 0 {
		if os.Getenv(addressVariable) == "" {
			return config, fmt.Errorf("one of --dir, --address or %s is required", addressVariable)
		}
		config.Addresses = strings.Split(os.Getenv(addressVariable), ",")
	}
	if config.AccessKey == "" || config.SecretKey == "" {
		return config, fmt.Errorf("--address requires the environment variables %s and %s", command.AccessKeyVariable, command.SecretKeyVariable)
	}
	var err error
	config.TLS, err = tlsconfig.LoadClient(f.TLSCA)
	return config, err
}

// dial connects to the selected cluster. The caller closes the client.
func (f *connectionFlags) dial(ctx context.Context) (*client.Client, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, config)
}

// openEndpoint returns a transport for administrative requests, and the addresses of the selected
// cluster. The caller closes the endpoint.
func (f *connectionFlags) openEndpoint() (*rpc.Endpoint, []string, error) {
	if f.nodeSecret != nil {
		connection, err := f.nodeSecret.connectAsNode()
		return connection.endpoint, connection.seeds, err
	}
	config, err := f.getClientConfig()
	if err != nil {
		return nil, nil, err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{AccessKey: config.AccessKey, SecretKey: config.SecretKey, TLS: config.TLS})
	return endpoint, config.Addresses, err
}

func (f *connectionFlags) administer(ctx context.Context, request control.AdminRequest) (control.AdminResponse, error) {
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return control.AdminResponse{}, err
	}
	defer endpoint.Close()
	return control.Administer(ctx, sched.Real{}, endpoint, addresses, request)
}

func (f *connectionFlags) getStatus(ctx context.Context) (*status.Status, error) {
	if f.Directory != "" {
		cluster, err := localcluster.Load(f.Directory)
		if err != nil {
			return nil, err
		}
		return cluster.GetStatusWithLastCounters(ctx)
	}
	endpoint, addresses, err := f.openEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	current := status.Collect(ctx, sched.Real{}, endpoint, addresses)
	if current.IsDenied {
		return nil, errors.New(strings.Join(current.Problems, "; "))
	}
	return current, ctx.Err()
}

// openNodeEndpoint returns a node's configuration and a transport with that node's permissions.
// The caller closes the endpoint.
func openNodeEndpoint(configPath string) (node.FileConfig, *rpc.Endpoint, error) {
	config, err := node.LoadConfig(configPath)
	if err != nil {
		return config, nil, err
	}
	endpoint, err := config.OpenEndpoint()
	return config, endpoint, err
}
