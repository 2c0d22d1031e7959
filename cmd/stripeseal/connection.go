package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"stripeseal/client"
	"stripeseal/internal/localcluster"
	"stripeseal/internal/node"
	"stripeseal/internal/rpc"
)

const (
	accessKeyVariable = "STRIPESEAL_ACCESS_KEY"
	secretKeyVariable = "STRIPESEAL_SECRET_KEY"
)

// connectionFlags selects the cluster of a command. Embed it with the tag `embed:""`.
type connectionFlags struct {
	Directory string   `name:"dir" type:"path" placeholder:"DIR" xor:"connection" help:"Directory of a local cluster."`
	Addresses []string `name:"address" placeholder:"HOST:PORT" xor:"connection" help:"Nodes of a deployed cluster. The credential is read from STRIPESEAL_ACCESS_KEY and STRIPESEAL_SECRET_KEY."`
	TLSCA     string   `name:"tls-ca" type:"existingfile" placeholder:"FILE" help:"With --address: use TLS and trust the CA certificates in FILE."`
}

func (f *connectionFlags) getClientConfig() (client.Config, error) {
	if f.Directory != "" {
		cluster, err := localcluster.Load(f.Directory)
		if err != nil {
			return client.Config{}, err
		}
		return cluster.GetClientConfig(), nil
	}
	if len(f.Addresses) == 0 {
		return client.Config{}, errors.New("either --dir or --address is required")
	}
	config := client.Config{Addresses: f.Addresses, AccessKey: os.Getenv(accessKeyVariable), SecretKey: os.Getenv(secretKeyVariable)}
	if config.AccessKey == "" || config.SecretKey == "" {
		return config, fmt.Errorf("--address requires the environment variables %s and %s", accessKeyVariable, secretKeyVariable)
	}
	var err error
	config.TLS, err = node.TLSFiles{CAFile: f.TLSCA}.Load()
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
	config, err := f.getClientConfig()
	if err != nil {
		return nil, nil, err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{AccessKey: config.AccessKey, SecretKey: config.SecretKey, TLS: config.TLS})
	return endpoint, config.Addresses, err
}
