package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
)

// createCredential returns the client configuration of a new credential.
func createCredential(t *testing.T, cluster *localcluster.Cluster, flags ...string) client.Config {
	t.Helper()
	keys := strings.Fields(requireSuccess(t, append([]string{"credential", "create", "--dir", cluster.Options.Directory}, flags...)...))
	config := cluster.GetClientConfig()
	config.AccessKey, config.SecretKey = strings.TrimPrefix(keys[0], command.AccessKeyVariable+"="), strings.TrimPrefix(keys[1], command.SecretKeyVariable+"=")
	return config
}

func dialCluster(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	connection, err := client.Dial(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, connection.Close()) })
	return connection
}

func getStatusCode(t *testing.T, url, accessKey, secretKey string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	if accessKey != "" {
		request.SetBasicAuth(accessKey, secretKey)
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	return response.StatusCode
}

func TestExpiryEndsOpenConnections(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	create := []string{"credential", "create", "--dir", cluster.Options.Directory, "--verbs", "read"}
	requireFailure(t, "not in the future", append(create, "--expires", "2001-01-01")...)
	requireFailure(t, "must be a duration", append(create, "--expires", "")...)
	requireFailure(t, "must be positive", append(create, "--max-token-lifetime", "0s")...)
	requireFailure(t, "the limit is 256", append(create, "--owner", strings.Repeat("o", 257))...)

	expiresAt := time.Now().Add(8 * time.Second)
	config := createCredential(t, cluster, "--verbs", "admin,read", "--owner", "lab\x1b[2J", "--expires", expiresAt.Format(time.RFC3339Nano))
	connection := dialCluster(t, config)
	requireNoError(t, connection.CreateBucket(t.Context(), "slides"))
	if _, err := connection.Head(t.Context(), "slides", "tile"); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("before the expiry, Head returned %v, expected ErrNotFound", err)
	}
	requireFailure(t, "without an expiry", "credential", "revoke", "--dir", cluster.Options.Directory, cluster.AccessKey)

	time.Sleep(time.Until(expiresAt))
	if _, err := connection.Head(t.Context(), "slides", "tile"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("after the expiry, Head returned %v, expected ErrDenied", err)
	}
	if _, err := client.Dial(t.Context(), config); !errors.Is(err, client.ErrDenied) {
		t.Errorf("after the expiry, Dial returned %v, expected ErrDenied", err)
	}
	if code := getStatusCode(t, cluster.Nodes[0].S3Endpoint+"/_stripeseal/metrics", config.AccessKey, config.SecretKey); code != http.StatusForbidden {
		t.Errorf("after the expiry, the metrics have status %d, expected 403", code)
	}
	listed := requireSuccess(t, "credential", "list", "--dir", cluster.Options.Directory)
	if !strings.Contains(listed, `"lab\x1b[2J"`) || !strings.Contains(listed, "(expired)") || strings.Count(listed, "168h0m0s") != 2 {
		t.Errorf("the list lacks the quoted owner, the expiry or the default token lifetimes:\n%s", listed)
	}
}
