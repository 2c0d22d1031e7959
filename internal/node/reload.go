package node

import (
	"os"

	"stripeseal/internal/rpc"
)

// runReloads applies the key pairs and the node secrets of the configuration file at each signal.
func (p *process) runReloads(signals <-chan os.Signal, endpoint *rpc.Endpoint, tlsConfigs TLSConfigs) {
	for range signals {
		if err := p.reloadSecrets(endpoint, tlsConfigs); err != nil {
			p.logger.Error("cannot reload; the certificates and node secrets are unchanged", "error", err)
		} else {
			p.logger.Info("reloaded the certificates and node secrets")
		}
	}
}

func (p *process) reloadSecrets(endpoint *rpc.Endpoint, tlsConfigs TLSConfigs) error {
	config, err := LoadConfig(p.configPath)
	if err != nil {
		return err
	}
	if tlsConfigs.RPC != nil {
		pairs, err := config.loadKeyPairs(tlsConfigs.RPC.RootCAs)
		if err != nil {
			return err
		}
		tlsConfigs.keyPairs.Store(pairs)
	}
	endpoint.SetNodeSecrets(config.NodeSecret, config.AcceptedNodeSecret)
	return nil
}
