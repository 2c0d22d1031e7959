package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestJSONOutputEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	const text = "a\u009b2J"
	cluster := startAuditedCluster(t, localcluster.Options{})
	receipt := cluster.runCommand("purge", "--json", "--missing-ok", "--bucket", "slides", "--prefix", text)
	cluster.runCommand("legal-hold", "set", "--bucket", "slides", "--prefix", "held/", "--reason", text, "--name", "case")
	for _, output := range []string{receipt, cluster.runCommand("legal-hold", "list", "--json")} {
		if strings.Contains(output, text) || !strings.Contains(output, `a\u009b2J`) {
			t.Errorf("the output is %q, expected an escape sequence of JSON in place of U+009B", output)
		}
	}
}

func TestJSONPurgeWarnsOfAMistypedPrefix(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSubstring(t, requireSuccess(t, "purge", "--json", "--missing-ok", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "stduy/"), "check the spelling")
}

func TestPrintedReceiptExcludesFormerDisks(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSubstring(t, cluster.runCommand("purge", "--missing-ok", "--bucket", "slides", "--prefix", "study/"), "taken out of a node's configuration")
}

func TestPurgeTellsAMistypedDirectoryFromAPurgedOne(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	runOnPrefix := func(exitCode int, command, prefix string) string {
		return runDataCommand(t, exitCode, command, "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", prefix)
	}
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/study/slide/tile", nil)
	runOnPrefix(0, "delete", "study/")
	runOnPrefix(0, "delete", "stduy/")
	runOnPrefix(0, "purge", "study/")
	requireSubstring(t, runOnPrefix(purgeNoMatchExitCode, "purge", "stduy/"), "check the spelling")

	// After a restart, only the audit log has the deleted directory.
	requireNoError(t, cluster.Down())
	for index := range cluster.Nodes {
		requireNoError(t, cluster.StartNode(index))
	}
	clustertest.WaitForHealth(t, cluster.Cluster, status.HealthOK, time.Minute)
	requireSubstring(t, runOnPrefix(0, "purge", "study/"), "purge is complete")
	requireSubstring(t, runOnPrefix(0, "purge", "study"), "purge is complete")
	runOnPrefix(purgeNoMatchExitCode, "purge", "stduy/")
}

// Without deletes in the audit log, a mistyped directory and one that was deleted before a restart meet the same state.
func TestMistypedPurgeFailsWithoutAuditedDeletes(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSuccess(t, "settings", "--dir", cluster.Options.Directory, "--audit", "admin")
	requireSubstring(t, cluster.runPurge(purgeNoMatchExitCode, "stduy/"), "check the spelling")
}

func TestMistypedPurgeOfANameFails(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/study_files/1/tile", nil)
	for _, prefix := range []string{"stduy", "study_files/2/", "study_files/1/tiel"} {
		cluster.runCommand("delete", "--bucket", "slides", "--prefix", prefix)
		requireSubstring(t, cluster.runPurge(purgeNoMatchExitCode, prefix), "--missing-ok")
		cluster.runPurge(0, prefix, "--missing-ok")
	}
	cluster.runPurge(purgeNoMatchExitCode, "stduy", "--partial")
	cluster.runPurge(purgeNoMatchExitCode, "stduy.dzi")
	cluster.runPurge(0, "study.dzi")
}
