package main

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/bench/target"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
)

func TestReadsBeyondTheRateGetSlowDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	directory := cluster.Options.Directory
	openS3 := func(accessKey, secretKey string) *target.S3 {
		config := target.S3Config{Bucket: "slides", Region: "any", AccessKey: accessKey, SecretKey: secretKey}
		for _, member := range cluster.Nodes {
			config.Endpoints = append(config.Endpoints, member.S3Endpoint)
		}
		store, err := target.NewS3(config)
		requireNoError(t, err)
		return store
	}
	getTile := func(store *target.S3) (err error) {
		store.GetTiles(t.Context(), []string{"tile"}, func(_ int, _ []byte, getError error) { err = getError })
		return err
	}
	admin, putErrors := openS3(cluster.AccessKey, cluster.SecretKey), make([]error, 1)
	requireNoError(t, admin.CreateBucket(t.Context()))
	admin.PutTiles(t.Context(), []client.Tile{{Key: "tile", Data: []byte("content")}}, false, putErrors)
	requireNoError(t, putErrors[0])

	create := []string{"credential", "create", "--dir", directory, "--verbs", "read"}
	requireFailure(t, "read rate is -1", append(create, "--read-rate=-1")...)
	requireFailure(t, "--read-class must be one of", append(create, "--read-class", "fast")...)
	keys := strings.Fields(requireSuccess(t, append(create, "--read-class", "bulk", "--read-rate", "2")...))
	limited := openS3(strings.TrimPrefix(keys[0], command.AccessKeyVariable+"="), strings.TrimPrefix(keys[1], command.SecretKeyVariable+"="))
	if listed := requireSuccess(t, "credential", "list", "--dir", directory); !strings.Contains(strings.Join(strings.Fields(listed), " "), "bulk 2/s") {
		t.Errorf("the list lacks the class and the rate:\n%s", listed)
	}

	err := getTile(limited)
	requireNoError(t, err)
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		err = getTile(limited)
	}
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "SlowDown") || !strings.Contains(err.Error(), "read rate of 2 tiles per second") {
		t.Errorf("the last read returned %v, expected SlowDown with the rate", err)
	}
	requireNoError(t, getTile(admin))
	var metrics string
	for _, member := range cluster.Nodes {
		metrics += waitForStatusCode(t, http.StatusOK, nil, member.S3Endpoint+"/_stripeseal/metrics", cluster.AccessKey, cluster.SecretKey)
	}
	requireSubstring(t, metrics, `stripeseal_s3_requests_total{method="GET",outcome="rate_limited"} 1`)
	if sample := regexp.MustCompile(`.*"overloaded"} [1-9].*`).FindString(metrics); sample != "" {
		t.Errorf("a read beyond the rate counts as an overload: %s", sample)
	}
}
