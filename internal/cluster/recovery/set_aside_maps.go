package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/transport/rpc"
)

// A node caches only committed maps, and saves a change of buckets, credentials or shards before it uses it. So the
// map in a set-aside state can be newer than those of all running nodes and checkpoints.

const (
	setAsideMapTimeout = 30 * time.Second
)

// ServeSetAsideMaps adds a handler that a node also serves before it has joined.
func ServeSetAsideMaps(server rpc.Server, logger *slog.Logger, states SetAsideStates) {
	rpc.HandleJSON(server, rpc.MethodExportSetAsideMaps, func(string, struct{}) (contents [][]byte, err error) {
		names, err := states.List()
		for _, name := range names {
			if content, err := exportSetAsideMap(states, name); err != nil {
				logger.Warn("a set-aside state has no usable cluster map", "name", name, "error", err)
			} else {
				contents = append(contents, content)
			}
		}
		return contents, err
	})
}

func exportSetAsideMap(states SetAsideStates, name string) ([]byte, error) {
	disk, err := states.OpenDisk(name)
	if err != nil {
		return nil, err
	}
	return control.ExportCachedMap(disk)
}

// findSetAsideMap returns the newest map of clusterID that the nodes of finder have set aside, or nil, and the
// number of nodes that have any. locations is as in control.ImportMap.
func findSetAsideMap(finder checkpoint.Finder, clusterID string, locations map[clustermap.NodeID]control.Location) (newest *control.ImportedMap, holderCount int, err error) {
	found, failures := make([]*control.ImportedMap, len(finder.Addresses)), make([]error, len(finder.Addresses))
	sched.RunLimited(finder.Scheduler, len(found), callConcurrency, func(index int) {
		address := finder.Addresses[index]
		contents, err := rpc.CallJSON[[][]byte](context.Background(), finder.Transport, address, rpc.MethodExportSetAsideMaps, setAsideMapTimeout, struct{}{})
		for _, content := range contents {
			imported, importErr := control.ImportMap(content, locations)
			if err = errors.Join(err, importErr); importErr == nil && imported.GetMap().ClusterID == clusterID {
				found[index] = selectNewerMap(found[index], imported)
			}
		}
		if err != nil {
			failures[index] = fmt.Errorf("read the set-aside maps of %s: %w", address, err)
		}
	})
	for _, imported := range found {
		if imported != nil {
			newest = selectNewerMap(newest, imported)
			holderCount++
		}
	}
	return newest, holderCount, errors.Join(failures...)
}

// selectNewerMap returns first unless second has a later version. Either may be nil.
func selectNewerMap(first, second *control.ImportedMap) *control.ImportedMap {
	if first == nil || second != nil && second.GetMap().Version > first.GetMap().Version {
		return second
	}
	return first
}
