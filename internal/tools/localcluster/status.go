package localcluster

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
)

const lastStatusPath = "run/last-status.json"

// GetStatus asks the nodes for their status. If none answers, the health is unavailable.
func (c *Cluster) GetStatus(ctx context.Context) (*status.Status, error) {
	endpoint, err := c.OpenNodeEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	return status.Collect(ctx, sched.Real{}, endpoint, c.getAddresses()), nil
}

// GetStatusWithLastCounters is GetStatus, but if no node answers, the counters are those of the last
// call at which every shard served.
func (c *Cluster) GetStatusWithLastCounters(ctx context.Context) (*status.Status, error) {
	current, err := c.GetStatus(ctx)
	switch {
	case err != nil:
		return nil, err
	case current.HasAllShards() && current.HasAllTotals():
		last := *current
		last.Nodes = nil
		// A status is needed most when the file system is full.
		_ = c.saveJSON(lastStatusPath, last)
	case len(current.Nodes) == 0:
		var last status.Status
		if content, err := os.ReadFile(filepath.Join(c.Options.Directory, lastStatusPath)); err == nil && json.Unmarshal(content, &last) == nil {
			current.RestoreCounters(last)
		}
	}
	return current, ctx.Err()
}
