package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

const (
	reloadTimeout = time.Minute
)

// ReloadResult describes a node after a reload.
type ReloadResult struct {
	// ConfigPath is the file that the node has read.
	ConfigPath string
	// NeedsRestart means that the file has other changes, which take effect at the next start.
	NeedsRestart bool
	// Disks is empty until the node serves.
	Disks []chunkstore.DiskStatus
}

// Reload makes the running node of config read its configuration file again.
func Reload(ctx context.Context, config FileConfig) (ReloadResult, error) {
	endpoint, err := config.OpenEndpoint()
	if err != nil {
		return ReloadResult{}, err
	}
	defer endpoint.Close()
	result, err := rpc.CallJSON[ReloadResult](ctx, endpoint, config.Address, rpc.MethodReload, reloadTimeout, struct{}{})
	if refusal, isRefused := errors.AsType[rpc.RemoteError](err); isRefused {
		err = fmt.Errorf("nothing was changed: %s", string(refusal))
	} else if err != nil {
		err = fmt.Errorf("the node at %s gave no result; if it runs with an expired certificate or another node secret, send it SIGHUP: %w", config.Address, err)
	}
	return result, err
}

// reloader applies the key pairs, the node secrets and the capacity disks of the configuration file.
type reloader struct {
	*process
	endpoint   *rpc.Endpoint
	tlsConfigs TLSConfigs
	mutex      sync.Mutex
}

// start reloads at each of signals, and at each call of Reload.
func (r *reloader) start(signals <-chan os.Signal) {
	rpc.HandleJSON(r.endpoint, rpc.MethodReload, func(string, struct{}) (ReloadResult, error) { return r.reloadAndLog() })
	go func() {
		for range signals {
			_, _ = r.reloadAndLog()
		}
	}()
}

func (r *reloader) reloadAndLog() (ReloadResult, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result, err := r.applyFile()
	r.recordAct(rpc.Sender{}, audit.ActionReloadNode, err)
	if err != nil {
		r.logger.Error("cannot reload; the configuration is unchanged", "error", err)
	} else {
		r.logger.Info("reloaded the certificates, node secrets and capacity disks", "needs_restart", result.NeedsRestart)
	}
	return result, err
}

// applyFile applies all that can be reloaded, or nothing.
func (r *reloader) applyFile() (result ReloadResult, err error) {
	config, err := LoadConfig(r.configPath)
	if err != nil {
		return result, err
	}
	var pairs *keyPairs
	if r.tlsConfigs.RPC != nil {
		if pairs, err = config.TLS.loadKeyPairs(r.tlsConfigs.RPC.RootCAs, getHost(config.Address)); err != nil {
			return result, err
		}
	}
	if running := r.node.Load(); running != nil {
		if err := running.SetCapacityDisks(r.openCapacityDisks(running.config.drives, config.CapacityDisks)); err != nil {
			return result, err
		}
		result.Disks = running.Chunks.GetStatus().Disks
	} else if !slices.Equal(config.CapacityDisks, r.config.CapacityDisks) {
		return result, errors.New("capacity disks cannot be changed before the node serves; restart it instead")
	}
	if pairs != nil {
		r.tlsConfigs.keyPairs.Store(pairs)
	}
	r.endpoint.SetNodeSecrets(config.NodeSecret, config.AcceptedNodeSecret)
	result.ConfigPath, result.NeedsRestart = r.configPath, !reflect.DeepEqual(config.getFixedKeys(), r.config.getFixedKeys())
	return result, nil
}

// getFixedKeys returns the configuration without the keys that a reload applies.
func (c FileConfig) getFixedKeys() FileConfig {
	c.NodeSecret, c.AcceptedNodeSecret, c.CapacityDisks, c.TLS = "", "", nil, TLSFiles{CAFile: c.TLS.CAFile}
	return c
}
