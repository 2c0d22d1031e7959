package node

import (
	"errors"
	"log/slog"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/storage/chunkstore"
)

const (
	// baseMemory covers the buffers and tables outside the caches. Near the memory limit the
	// collector runs more often.
	baseMemory = 2 << 30
	// goMemoryPercent of a cgroup's limit is left to Go. The rest is for the program's code and the kernel's buffers.
	goMemoryPercent = 90
	// minFittedCacheSize is the cache of a node whose cgroup has less memory than it needs.
	minFittedCacheSize = 64 << 20
	// Each 16 bytes of cache_size take memoryPerCacheSixteenth bytes, with garbage and the memory of jobs.
	memoryPerCacheSixteenth = 21
	// defaultChunkSize stands for that of the cluster, which is not known before the node has joined.
	defaultChunkSize = 2 << 20
)

// memoryPlan is the sizes with which a node runs.
type memoryPlan struct {
	// goMemoryLimit is without the slot tables, which raise it up to maxMemoryLimit.
	cacheSize, goMemoryLimit, maxMemoryLimit bytesize.Size
	// isInsufficient means that the node can exceed its cgroup's limit under load.
	isInsufficient bool
}

// planMemory lowers the cache until the node fits cgroupLimit, unless that is 0.
func planMemory(config FileConfig, cgroupLimit bytesize.Size) memoryPlan {
	fixedSize := config.HeapHeadroom + baseMemory
	plan := memoryPlan{cacheSize: config.CacheSize, maxMemoryLimit: math.MaxInt64}
	if cgroupLimit > 0 {
		plan.maxMemoryLimit = cgroupLimit / 100 * goMemoryPercent
		available := plan.maxMemoryLimit - fixedSize
		for _, disk := range config.CapacityDisks {
			available -= bytesize.Size(chunkstore.EstimateTableMemory(int64(disk.Size), defaultChunkSize))
		}
		fittedSize := available / memoryPerCacheSixteenth * 16
		plan.cacheSize = min(max(fittedSize, minFittedCacheSize), config.CacheSize)
		plan.isInsufficient = plan.cacheSize > fittedSize
	}
	plan.goMemoryLimit = min(plan.cacheSize/16*memoryPerCacheSixteenth+fixedSize, plan.maxMemoryLimit)
	return plan
}

// fitMemoryLimit is planMemory for the cgroup of this process, such as a container or a systemd unit with MemoryMax.
func fitMemoryLimit(config FileConfig, logger *slog.Logger) memoryPlan {
	limit, err := memlimit.FromCgroup()
	if err != nil && !errors.Is(err, memlimit.ErrNoLimit) {
		logger.Debug("the cgroup's memory limit is unknown", "error", err)
	}
	plan := planMemory(config, bytesize.Size(limit))
	if plan.isInsufficient {
		logger.Warn("the cgroup's memory limit is too low for a node under load; allow 3 GiB, and 50 MiB for each TB of capacity", "limit", bytesize.Size(limit))
	}
	if plan.cacheSize < config.CacheSize {
		logger.Info("cache_size is lowered to fit the cgroup's memory limit", "limit", bytesize.Size(limit), "cache_size", plan.cacheSize)
	}
	return plan
}
