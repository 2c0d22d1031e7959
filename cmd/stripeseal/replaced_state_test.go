package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestNodeIsOutOfServiceWhileItsJournalIsFileReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, ShardCount: 1})
	config, err := node.LoadConfig(filepath.Join(cluster.Options.Directory, "run", "node-2.toml"))
	requireNoError(t, err)
	path := filepath.Join(node.GetStateDirectory(config.Directory), "journal.manifest")
	requireNoError(t, os.Rename(path, path+".renamed"))
	waitUntil(t, "the node is down because of its SSD", func() bool {
		current, err := cluster.GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(current.Nodes, func(member status.Node) bool {
			return member.State == clustermap.NodeDown && len(member.Devices) > 0 && member.Devices[0].Failure != ""
		})
	})
	requireNoError(t, os.Rename(path+".renamed", path))
	clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
}
