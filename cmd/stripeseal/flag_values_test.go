package main

import (
	"testing"

	"stripeseal/internal/tools/localcluster"
)

func TestFlagsTakeDaysAndDecimalNumbers(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSubstring(t, cluster.runCommand("audit", "--since", "30d", "--until", "0d"), "slides")
	requireSubstring(t, cluster.runCommand("credential", "create", "--verbs", "read", "--expires", "1y"), "ACCESS_KEY")
	requireSubstring(t, cluster.runCommand("bucket", "set", "--bucket", "slides", "--quota-tiles", "010"), "10 tiles")
}
