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
