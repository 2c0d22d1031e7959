package main

import (
	"net/http"
	"testing"

	"stripeseal/internal/tools/localcluster"
)

func (c auditedCluster) runPurge(exitCode int, prefix string, flags ...string) string {
	c.t.Helper()
	arguments := []string{"purge", "--dir", c.Options.Directory, "--bucket", "slides", "--prefix", prefix}
	return runDataCommand(c.t, exitCode, append(arguments, flags...)...)
}

func TestPurgeKnowsADirectoryByItsUploads(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "POST /slides/study/slide.svs?uploads=", nil)
	requireSubstring(t, cluster.runPurge(0, "study/"), "purge is complete")
}

func TestPurgeReportsWhatItKeeps(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	for _, key := range []string{"study/0_0.jpeg", "study/0_1.jpeg", "study.svs"} {
		cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/"+key, nil)
	}
	output := cluster.runPurge(purgeNoMatchExitCode, "study", "--json")
	for _, expected := range []string{"Delete the tiles first", `"has_live_tiles":true`, `"has_unselected_files":true`} {
		requireSubstring(t, output, expected)
	}
	cluster.sendS3(http.StatusNoContent, cluster.GetClientConfig(), "DELETE /slides/study/0_0.jpeg", nil)
	requireSubstring(t, cluster.runPurge(0, "study"), "purge is complete")
}
