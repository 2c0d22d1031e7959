package main

import (
	"stripeseal/internal/transport/authority"
	"stripeseal/internal/transport/rpc"
)

// nodeSecretFlags connects with the permissions of a node, which nodes accept even if they cannot check for revocations.
type nodeSecretFlags struct {
	Authority string `xor:"connection" type:"path" placeholder:"DIR" help:"While over half of the nodes are down: use the node secret of the authority in DIR."`
	Config    string `xor:"connection" type:"path" placeholder:"FILE" help:"Instead, use that of a node's configuration."`
}

// nodeConnection is a transport that has the first of secrets. Its user closes the endpoint.
type nodeConnection struct {
	endpoint       *rpc.Endpoint
	seeds, secrets []string
}

func (f *nodeSecretFlags) hasNodeSecret() bool { return f.Authority != "" || f.Config != "" }

func (f *nodeSecretFlags) connectAsNode() (nodeConnection, error) {
	if f.Config != "" {
		config, endpoint, err := openNodeEndpoint(f.Config)
		return nodeConnection{endpoint, config.Seeds, []string{config.NodeSecret, config.AcceptedNodeSecret}}, err
	}
	issuer, err := authority.Load(f.Authority)
	if err != nil {
		return nodeConnection{}, err
	}
	tlsConfig, err := issuer.NewDialerConfig()
	if err != nil {
		return nodeConnection{}, err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{NodeSecret: issuer.NodeSecret, TLS: tlsConfig})
	return nodeConnection{endpoint, issuer.Seeds, []string{issuer.NodeSecret}}, err
}

// applyTo makes the administrative requests of connection use the node secret, if a flag gives it.
func (f *nodeSecretFlags) applyTo(connection *connectionFlags) {
	if f.hasNodeSecret() {
		connection.nodeSecret = f
	}
}
