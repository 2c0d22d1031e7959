package node

import (
	"sync/atomic"

	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
)

// chunkSources answers a recovery's search from the capacity disks themselves, until the chunk store has them open.
type chunkSources struct {
	scanner *chunkstore.Scanner
	store   atomic.Pointer[chunkstore.Store]
}

func serveChunkSources(config *Config) *chunkSources {
	sources := &chunkSources{scanner: chunkstore.NewScanner(config.Scheduler, listDiskConfigs(config.CapacityDisks))}
	checkpoint.Serve(config.Server, func() checkpoint.ChunkSource {
		if store := sources.store.Load(); store != nil {
			return store
		}
		return sources.scanner
	})
	return sources
}

func (n *Node) exportMap() jobs.MapExport {
	secret, confirmedAt := n.config.GetNodeSecret(), n.Agent.GetMapConfirmationTime()
	version, content, stableContent := n.Agent.ExportMap()
	return jobs.MapExport{
		Version: version, ConfirmedAt: confirmedAt, Digest: checkpoint.GetMapDigest(secret, stableContent), Encrypted: checkpoint.EncryptMap(secret, content),
		SecretDigest: checkpoint.GetMapDigest(secret, nil),
	}
}

func (n *Node) getSecretDigest() uint64 {
	return checkpoint.GetMapDigest(n.config.GetNodeSecret(), nil)
}

func (n *Node) listNodeSecrets() []string {
	secrets := []string{n.config.GetNodeSecret()}
	if n.config.GetAcceptedNodeSecret != nil {
		secrets = append(secrets, n.config.GetAcceptedNodeSecret())
	}
	return secrets
}
