package s3_test

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/gateway/viewertoken"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestArchiveReadIsBoundedWhenTilesGrow(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	cluster := clustertest.Start(t, localcluster.Options{})
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles", ""), http.StatusOK)
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles/tile", "small"), http.StatusOK)
	token := viewertoken.Token{AccessKey: cluster.AccessKey, Bucket: "tiles", ExpiresAt: time.Now().Add(time.Hour)}.Sign(cluster.SecretKey)
	// The members exceed the pipeline and the socket buffers, so the last are read after the overwrite.
	body, _ := json.Marshal(slices.Repeat([]string{"tile"}, 30_000))
	response, err := http.Post(cluster.Nodes[0].S3Endpoint+"/tiles?archive=tar&"+s3.TokenParameter+"="+token, "application/json", strings.NewReader(string(body)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles/tile", strings.Repeat("x", 100_000)), http.StatusOK)
	if size, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Errorf("received %d bytes with status %d, expected an error instead of batches of 100 MB", size, response.StatusCode)
	}
}
