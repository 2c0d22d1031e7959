// Package localcluster runs the node processes of a cluster on one machine.
//
// The cluster's directory holds:
//
//	cluster.json       options, credentials and nodes
//	node-N/            the SSD of node N, and its capacity disks unless they have a directory
//	tls/               with Options.UsesTLS, the certificate authority and the nodes' key pair
//	logs/node-N.log    the node's output
//	run/node-N.toml    the node's configuration, rewritten at each start
//	run/node-N.pid     the node's process ID; the process holds an flock on this file
package localcluster

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/durable"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/transport/rpc"
)

const (
	formatVersion = 1
	maxSeedCount  = 16
)

// Cluster is the content of cluster.json. Its methods may be called concurrently, also from
// several processes, but StartNode and Up update Nodes[index].PID, and AddNode extends Nodes.
type Cluster struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	AccessKey     string `json:"access_key"`
	SecretKey     string `json:"secret_key"`
	NodeSecret    string `json:"node_secret"`
	// IsInitialized is set once every node has received the initial cluster map.
	IsInitialized bool    `json:"is_initialized"`
	Options       Options `json:"options"`
	// Nodes has the node with ID n at index n-1.
	Nodes []Node `json:"nodes"`
	// CAFile verifies the nodes' certificate. It is empty without Options.UsesTLS.
	CAFile string `json:"ca_file,omitempty"`

	tlsConfig *tls.Config
}

// Node is one node process.
type Node struct {
	// PID is the process that was started last. It may have exited.
	PID             int      `json:"pid"`
	Address         string   `json:"address"`
	S3Endpoint      string   `json:"s3_endpoint"`
	PprofAddress    string   `json:"pprof_address,omitempty"`
	Directory       string   `json:"directory"`
	CapacityDevices []string `json:"capacity_devices"`
	LogFile         string   `json:"log_file"`
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func newCluster(options Options) *Cluster {
	cluster := &Cluster{FormatVersion: formatVersion, ClusterID: rand.Text(), NodeSecret: rand.Text(), Options: options}
	cluster.AccessKey, cluster.SecretKey = control.GenerateKeys()
	cluster.Nodes = make([]Node, options.NodeCount)
	cluster.deriveNodes()
	return cluster
}

// deriveNodes computes all fields of Nodes but PID from Options, so that a cluster's directory
// can be moved or copied.
func (c *Cluster) deriveNodes() {
	options, scheme := &c.Options, "http://"
	if c.CAFile = c.getTLSFiles().CAFile; options.UsesTLS {
		scheme = "https://"
	}
	for index := range c.Nodes {
		name := fmt.Sprintf("node-%d", index)
		derived := Node{
			PID:        c.Nodes[index].PID,
			Address:    formatAddress(options.getPort(index)),
			S3Endpoint: scheme + formatAddress(options.getPort(index)+1),
			Directory:  filepath.Join(options.Directory, name),
			LogFile:    filepath.Join(options.Directory, "logs", name+".log"),
		}
		if options.IsProfiled {
			derived.PprofAddress = formatAddress(options.getPprofPort(index))
		}
		capacityDirectory := filepath.Join(derived.Directory, "capacity")
		if options.CapacityDirectory != "" {
			capacityDirectory = filepath.Join(options.CapacityDirectory, name)
		}
		for disk := range capacityDiskCount {
			derived.CapacityDevices = append(derived.CapacityDevices, filepath.Join(capacityDirectory, fmt.Sprintf("disk-%d", disk), "chunks"))
		}
		c.Nodes[index] = derived
	}
}

// Load reads directory/cluster.json. The error matches fs.ErrNotExist if there is no cluster.
func Load(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, "cluster.json")
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no cluster (cluster.json: %w); create one with `stripeseal cluster up`", directory, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	var cluster Cluster
	if err := json.Unmarshal(content, &cluster); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if cluster.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, but this program supports %d", path, cluster.FormatVersion, formatVersion)
	}
	cluster.Options.Directory = directory
	cluster.deriveNodes()
	cluster.tlsConfig, err = tlsconfig.LoadClient(cluster.CAFile)
	return &cluster, err
}

// save replaces cluster.json atomically, with the current process IDs. The caller holds the lock.
func (c *Cluster) save() error {
	for index := range c.Nodes {
		if pid := c.readPID(index); pid != 0 && pid != c.Nodes[index].PID {
			c.Nodes[index].PID = pid
		}
	}
	saved := *c
	// Another process may have added nodes.
	if stored, err := Load(c.Options.Directory); err == nil && len(stored.Nodes) > len(c.Nodes) {
		saved.Nodes = slices.Concat(c.Nodes, stored.Nodes[len(c.Nodes):])
	}
	return c.saveJSON("cluster.json", saved)
}

// saveJSON atomically replaces the file at a path within the cluster's directory.
func (c *Cluster) saveJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.Options.Directory, path), append(content, '\n'), 0o600)
}

func (c *Cluster) getAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index := range c.Nodes {
		addresses[index] = c.Nodes[index].Address
	}
	return addresses
}

// GetClientConfig returns the addresses and the credential of the cluster.
func (c *Cluster) GetClientConfig() client.Config {
	return client.Config{Addresses: c.getAddresses(), AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: c.tlsConfig}
}

func (c *Cluster) openEndpoint() (*rpc.Endpoint, error) {
	return rpc.NewEndpoint(rpc.Config{AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: c.tlsConfig})
}

// isCrowded reports whether wakeups cost the nodes more than their work.
func isCrowded(nodeCount int) bool { return nodeCount >= max(4*runtime.NumCPU(), 100) }

// getCPUCount divides the machine among the nodes. With very many nodes, a second thread adds only
// wakeups; see journal/measurements/idle-cost.md.
func getCPUCount(nodeCount int) int {
	if isCrowded(nodeCount) {
		return 1
	}
	return max(node.MinDefaultCPUCount, 2*runtime.NumCPU()/nodeCount)
}

func (c *Cluster) buildNodeConfig(index int) node.FileConfig {
	options, member := &c.Options, &c.Nodes[index]
	nodeCount := len(c.Nodes)
	config := node.FileConfig{
		ClusterID:        c.ClusterID,
		NodeSecret:       c.NodeSecret,
		Seeds:            c.getAddresses()[:min(nodeCount, maxSeedCount)],
		Address:          member.Address,
		S3Address:        formatAddress(options.getPort(index) + 1),
		PprofAddress:     member.PprofAddress,
		ShutdownDelay:    options.ShutdownDelay,
		Directory:        member.Directory,
		JournalSize:      bytesize.Size(options.JournalSize),
		CacheSize:        bytesize.Size(options.CacheSize),
		MemTableSize:     bytesize.Size(min(max(1<<30/nodeCount>>20, 4), 32) << 20),
		HeapHeadroom:     bytesize.Size(min(max(3<<30/nodeCount>>20, 16), 256) << 20),
		CPUCount:         getCPUCount(nodeCount),
		SplitTileCount:   options.SplitTileCount,
		IsThrottled:      options.IsThrottled,
		IsVolatile:       options.IsVolatile,
		IsPacingDisabled: options.IsPacingDisabled,
		StagingCode:      options.StagingCode,
		TLS:              c.getTLSFiles(),
	}
	diskSize := options.CapacitySize / capacityDiskCount
	if index >= options.NodeCount-options.SmallNodeCount && index < options.NodeCount {
		diskSize /= 4
	}
	for _, path := range member.CapacityDevices {
		config.CapacityDisks = append(config.CapacityDisks, node.DiskFileConfig{Path: path, Size: bytesize.Size(diskSize), MayFormat: true})
	}
	return config
}
