package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/localcluster"
)

func TestInterruptedDownloadIsAuditedAsPossibleDisclosure(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	const size = 64 << 20
	cluster := startAuditedCluster(t, localcluster.Options{NodeCount: 5})
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/slide.svs", make([]byte, size))
	fields := strings.Fields(strings.ReplaceAll(cluster.runCommand("credential", "create", "--verbs", "read", "--owner", "contractor"), "=", " "))
	keys := client.Config{AccessKey: fields[1], SecretKey: fields[3]}
	response, err := http.DefaultClient.Do(cluster.newS3Request(cluster.presignGet(keys, "/slides/slide.svs", time.Hour), nil))
	requireNoError(t, err)
	defer response.Body.Close()
	cluster.runCommand("credential", "revoke", keys.AccessKey)
	if count, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Fatalf("the download of %d bytes outlasted the revocation", count)
	}
	// The gateway closes the socket before it records the request.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && !strings.Contains(cluster.runCommand("audit", "--credential", keys.AccessKey), "slide.svs"); {
		time.Sleep(50 * time.Millisecond)
	}
	cluster.checkCounts(map[string]int64{"presigned read unknown slide.svs": 1}, "--credential", "contractor")
}
