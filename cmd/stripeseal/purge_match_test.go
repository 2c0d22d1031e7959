package main

import (
	"net/http"
	"testing"

	"stripeseal/internal/tools/localcluster"
)

func (c auditedCluster) runPurge(prefix string) string {
	c.t.Helper()
	return runDataCommand(c.t, 0, "purge", "--dir", c.Options.Directory, "--bucket", "slides", "--prefix", prefix)
}

func TestPurgeKnowsADirectoryByItsUploads(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "POST /slides/study/slide.svs?uploads=", nil)
	requireSubstring(t, cluster.runPurge("study/"), "purge is complete")
}

func TestPurgeOnlyWarnsWithoutEvidence(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSuccess(t, "settings", "--dir", cluster.Options.Directory, "--audit", "admin")
	requireSubstring(t, cluster.runPurge("study/"), "check the spelling")
}
