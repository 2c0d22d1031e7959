package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
)

const (
	capacityDiskCount = 4
	maxNodeCount      = 1000
)

// Options are the flags of `stripeseal cluster up`. A zero field means the remembered value, or
// the default for a new cluster. Sizes are in bytes, for each node.
type Options struct {
	Directory string `json:"-"`
	// Executable is the stripeseal binary. The default is the running program.
	Executable string `json:"-"`

	NodeCount  int `json:"node_count"`
	BasePort   int `json:"base_port"`
	ShardCount int `json:"shard_count"`
	ChunkSize  int `json:"chunk_size"`
	// CapacityDirectory holds the capacity disks. Without it they are in each node's directory.
	CapacityDirectory string        `json:"capacity_directory,omitempty"`
	CapacitySize      int64         `json:"capacity_size"`
	CacheSize         int64         `json:"cache_size"`
	JournalSize       int64         `json:"journal_size"`
	IsThrottled       bool          `json:"is_throttled"`
	IsVolatile        bool          `json:"is_volatile"`
	IsPacingDisabled  bool          `json:"is_pacing_disabled"`
	RepairDelay       time.Duration `json:"repair_delay"`
	ReclaimTime       time.Duration `json:"reclaim_time"`
	// ShutdownDelay is the nodes' shutdown_delay. It is 0 by default, because there is no load balancer.
	ShutdownDelay   time.Duration `json:"shutdown_delay,omitempty"`
	SlideIndexDelay time.Duration `json:"slide_index_delay,omitempty"`
	// SplitTileCount is the nodes' split_tile_count. Only tests set it.
	SplitTileCount int64 `json:"split_tile_count,omitempty"`
	// SmallNodeCount is the number of last initial nodes that have a quarter of CapacitySize. Only tests set it.
	SmallNodeCount int `json:"small_node_count,omitempty"`
	// StagingCode is the nodes' staging_code.
	StagingCode replication.StagingCode `json:"staging_code,omitempty"`
	// IsProfiled serves pprof on a third port of each node.
	IsProfiled bool `json:"is_profiled"`
	// UsesTLS gives the nodes a certificate from an authority in the cluster's directory.
	UsesTLS bool `json:"uses_tls"`
}

func (o *Options) resolvePaths() (err error) {
	if o.Directory == "" {
		return errors.New("--dir is required")
	}
	if o.Directory, err = filepath.Abs(o.Directory); err == nil && o.CapacityDirectory != "" {
		o.CapacityDirectory, err = filepath.Abs(o.CapacityDirectory)
	}
	return err
}

func (o *Options) applyDefaults() {
	o.NodeCount = cmp.Or(o.NodeCount, 12)
	o.ShardCount = cmp.Or(o.ShardCount, control.DefaultShardsPerNode*o.NodeCount)
	o.ChunkSize = cmp.Or(control.RaiseChunkSize(o.ChunkSize), control.DefaultSettings.ChunkSize)
	o.CapacitySize = cmp.Or(o.CapacitySize, 16<<30)
	o.CacheSize = cmp.Or(o.CacheSize, 256<<20)
	// The journals of all nodes share one file system.
	o.JournalSize = cmp.Or(o.JournalSize, min(max(24<<30/int64(o.NodeCount)>>26<<26, 128<<20), 2<<30))
	o.RepairDelay = cmp.Or(o.RepairDelay, 20*time.Second)
	o.ReclaimTime = cmp.Or(o.ReclaimTime, 10*time.Minute)
}

func (o *Options) getSettings() clustermap.Settings {
	return clustermap.Settings{
		ChunkSize: o.ChunkSize, RepairDelay: o.RepairDelay, ReclaimTime: o.ReclaimTime, SlideIndexDelay: o.SlideIndexDelay,
	}
}

// getPortCount returns the size of the port range: rpc and S3 for each node, and then pprof.
func (o *Options) getPortCount() int {
	if o.IsProfiled {
		return 3 * o.NodeCount
	}
	return 2 * o.NodeCount
}

// getPort returns a node's rpc port; its S3 port is the next. An added node has its ports after
// those of all earlier nodes.
func (o *Options) getPort(index int) int {
	if index < o.NodeCount {
		return o.BasePort + 2*index
	}
	return o.BasePort + index*o.getPortCount()/o.NodeCount
}

func (o *Options) getPprofPort(index int) int {
	if index < o.NodeCount {
		return o.BasePort + 2*o.NodeCount + index
	}
	return o.getPort(index) + 2
}

func (o *Options) validate() error {
	const maxPort, minChunksPerDisk = 65535, 8
	if err := control.ValidateLayout(o.NodeCount, o.ShardCount, o.getSettings()); err != nil {
		return err
	}
	minCapacitySize := int64(capacityDiskCount * max(minChunksPerDisk*o.ChunkSize, 4<<20))
	switch {
	case o.NodeCount > maxNodeCount:
		return fmt.Errorf("--nodes %d exceeds the limit of %d for one machine", o.NodeCount, maxNodeCount)
	case o.BasePort < 0 || o.BasePort+o.getPortCount()-1 > maxPort:
		return fmt.Errorf("--base-port %d: the %d ports from it must be within 1 to %d", o.BasePort, o.getPortCount(), maxPort)
	case o.CapacitySize < minCapacitySize:
		return fmt.Errorf("--capacity-size %v is below the minimum of %v for --chunk-size %v",
			bytesize.Size(o.CapacitySize), bytesize.Size(minCapacitySize), bytesize.Size(o.ChunkSize))
	case o.CapacityDirectory == o.Directory:
		return errors.New("--capacity-dir must differ from --dir")
	}
	return nil
}

// checkConflicts returns an error for each option that is set and differs from remembered.
func (o *Options) checkConflicts(remembered Options) error {
	chunkSize := o.ChunkSize
	if control.RaiseChunkSize(chunkSize) == remembered.ChunkSize {
		chunkSize = remembered.ChunkSize
	}
	return errors.Join(
		checkConflict("--nodes", o.NodeCount, remembered.NodeCount),
		checkConflict("--base-port", o.BasePort, remembered.BasePort),
		checkConflict("--shards", o.ShardCount, remembered.ShardCount),
		checkConflict("--chunk-size", bytesize.Size(chunkSize), bytesize.Size(remembered.ChunkSize)),
		checkConflict("--capacity-dir", o.CapacityDirectory, remembered.CapacityDirectory),
		checkConflict("--capacity-size", bytesize.Size(o.CapacitySize), bytesize.Size(remembered.CapacitySize)),
		checkConflict("--cache-size", bytesize.Size(o.CacheSize), bytesize.Size(remembered.CacheSize)),
		checkConflict("--journal-size", bytesize.Size(o.JournalSize), bytesize.Size(remembered.JournalSize)),
		checkConflict("--throttle", o.IsThrottled, remembered.IsThrottled),
		checkConflict("--volatile-writes", o.IsVolatile, remembered.IsVolatile),
		checkConflict("--disable-pacing", o.IsPacingDisabled, remembered.IsPacingDisabled),
		checkConflict("--staging-code", o.StagingCode, remembered.StagingCode),
		checkConflict("--repair-delay", o.RepairDelay, remembered.RepairDelay),
		checkConflict("--reclaim-time", o.ReclaimTime, remembered.ReclaimTime),
		checkConflict("--slide-index-delay", o.SlideIndexDelay, remembered.SlideIndexDelay),
		checkConflict("--pprof", o.IsProfiled, remembered.IsProfiled),
		checkConflict("--tls", o.UsesTLS, remembered.UsesTLS),
	)
}

func checkConflict[T comparable](flag string, given, remembered T) error {
	var unset T
	if given == unset || given == remembered {
		return nil
	}
	return fmt.Errorf("%s is %q, but the cluster in --dir was created with %q; omit the flag or use another --dir",
		flag, fmt.Sprint(given), fmt.Sprint(remembered))
}
