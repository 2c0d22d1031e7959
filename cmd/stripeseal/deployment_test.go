package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/protocol"
)

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

// fetchPage returns the status code and the body, or 0 and the error. keys is empty, or an access
// key and a secret key.
func fetchPage(tlsConfig *tls.Config, url string, keys ...string) (int, string) {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	if len(keys) > 0 {
		request.SetBasicAuth(keys[0], keys[1])
	}
	response, err := (&http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func waitForStatusCode(t *testing.T, expected int, tlsConfig *tls.Config, url string, keys ...string) string {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		code, body := fetchPage(tlsConfig, url, keys...)
		if code == expected {
			return body
		} else if time.Now().After(deadline) {
			t.Fatalf("%s gave %d, expected %d: %s", url, code, expected, body)
		}
	}
}

// parseKeys returns the access key and the secret key in the text of an environment file.
func parseKeys(text string) []string {
	return regexp.MustCompile(command.AccessKeyVariable + `=(\w+)\n` + command.SecretKeyVariable + `=(\w+)`).FindStringSubmatch(text)[1:]
}

// startJoinedNode runs join and then the node, and returns the URL of its probes.
func startJoinedNode(t *testing.T, token string, s3Port int) string {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "etc", "node.toml")
	join := exec.Command(clustertest.GetExecutable(t), "join", "--config", configPath, "--directory", directory, "--s3-port", strconv.Itoa(s3Port),
		"--capacity-disk", filepath.Join(directory, "chunks"), "--disk-size", "64MiB", "--may-format")
	join.Stdin = strings.NewReader(token)
	if output, err := join.CombinedOutput(); err != nil {
		t.Fatalf("join: %v\n%s", err, output)
	}
	process := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--config", configPath)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	return fmt.Sprintf("https://127.0.0.1:%d/_stripeseal/", s3Port)
}

func TestInitAndJoinCreateAClusterWithMutualTLS(t *testing.T) {
	const bootstrapNodeCount = 5
	basePort, err := localcluster.FindFreePorts(2 * (bootstrapNodeCount + 1))
	requireNoError(t, err)
	var addresses, urls []string
	for index := range bootstrapNodeCount + 1 {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+2*index))
	}
	directory := t.TempDir()
	requireFailure(t, "needs 5 to", "init", "--authority", directory, "--nodes", addresses[0])
	requireSuccess(t, "init", "--authority", directory, "--no-wait", "--nodes", strings.Join(addresses[:bootstrapNodeCount], ","))
	for index, address := range addresses[:bootstrapNodeCount] {
		urls = append(urls, startJoinedNode(t, readText(t, filepath.Join(directory, "tokens", address)), basePort+2*index+1))
	}
	tlsConfig, err := tlsconfig.LoadClient(filepath.Join(directory, "ca.crt"))
	requireNoError(t, err)
	waitForStatusCode(t, http.StatusOK, tlsConfig, urls[0]+"live")
	waitForStatusCode(t, http.StatusServiceUnavailable, tlsConfig, urls[0]+"ready")
	requireSuccess(t, "init", "--authority", directory, "--shards", "5")
	waitForStatusCode(t, http.StatusOK, tlsConfig, urls[0]+"ready")

	for line := range strings.Lines(readText(t, filepath.Join(directory, "admin.env"))) {
		name, value, _ := strings.Cut(line, "=")
		t.Setenv(name, strings.Trim(value, "'\n"))
	}
	requireFailure(t, "3 of its 5 voters", "node", "check-stop", "--wait", "1m", "1", "2", "3")
	addedURL := startJoinedNode(t, requireSuccess(t, "join-token", "--authority", directory, addresses[bootstrapNodeCount]), basePort+2*bootstrapNodeCount+1)
	waitForStatusCode(t, http.StatusOK, tlsConfig, addedURL+"ready")
	requireSuccess(t, "node", "check-stop", "--wait", "1m", "6")
	requireSuccess(t, "node", "drain", "6")
	waitForStatusCode(t, http.StatusServiceUnavailable, tlsConfig, addedURL+"ready")

	if output := requireSuccess(t, "init", "--authority", directory); !strings.Contains(output, "already initialized") {
		t.Errorf("a repeated init printed %q", output)
	}
	oldKeys := parseKeys(readText(t, filepath.Join(directory, "admin.env")))
	newKeys := parseKeys(requireSuccess(t, "credential", "create", "--verbs", "admin"))
	waitForStatusCode(t, http.StatusOK, tlsConfig, urls[0], newKeys...)
	requireSuccess(t, "credential", "revoke", oldKeys[0])
	waitForStatusCode(t, http.StatusUnauthorized, tlsConfig, urls[0], oldKeys...)
	t.Setenv(caFileVariable, "")
	requireFailure(t, "TLS settings", "credential", "list")
}

// startLoadedCluster returns a cluster with TLS that has sealed tiles with the key prefix keyPrefix.
func startLoadedCluster(t *testing.T, keyPrefix string) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true, ChunkSize: 128 << 10, CapacitySize: 64 << 20})
	connection, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, connection.CreateBucket(t.Context(), "slides"))
	tiles := make([]client.Tile, 200)
	for index := range tiles {
		tiles[index] = client.Tile{Key: fmt.Sprint(keyPrefix, index), Data: make([]byte, 6000)}
	}
	for _, result := range connection.Upload(t.Context(), "slides", tiles) {
		requireNoError(t, result.Err)
	}
	clustertest.WaitForSeal(t, connection, "slides", keyPrefix)
	follower := clustermap.Follower{FollowerName: clustermap.FollowerName{Bucket: "slides", Partition: 1, PartitionCount: 1}, Owner: "test", Sequence: 1}
	follower.Progress.IncompleteSlides = []clustermap.IncompleteSlide{{Slide: keyPrefix}}
	for _, isClaim := range []bool{true, false} {
		_, err = connection.UpdateFollower(t.Context(), protocol.FollowerRequest{Follower: follower, IsClaim: isClaim})
		requireNoError(t, err)
	}
	return cluster
}

func TestMetricsNeedACredentialAndCoverTheAlerts(t *testing.T) {
	t.Parallel()
	const keyPrefix = "accession-4711/"
	cluster := startLoadedCluster(t, keyPrefix)
	tlsConfig, endpoint := cluster.GetClientConfig().TLS, cluster.Nodes[0].S3Endpoint
	createKeys := func(arguments ...string) []string {
		return parseKeys(requireSuccess(t, append([]string{"credential", "create", "--dir", cluster.Options.Directory}, arguments...)...))
	}
	monitorKeys, readerKeys, scopedKeys := createKeys("--verbs", "monitor"), createKeys("--verbs", "read,list"), createKeys("--verbs", "admin", "--bucket", "slides")
	waitForStatusCode(t, http.StatusForbidden, tlsConfig, endpoint+"/slides/"+keyPrefix+"1")
	token := strings.TrimSpace(requireSuccess(t, "token", "--dir", cluster.Options.Directory, "slides", keyPrefix))
	waitForStatusCode(t, http.StatusOK, tlsConfig, endpoint+"/slides/"+keyPrefix+"1?"+token)
	var output string
	for _, path := range []string{"", "metrics", "metrics/cluster"} {
		url := endpoint + "/_stripeseal/" + path
		waitForStatusCode(t, http.StatusUnauthorized, tlsConfig, url)
		waitForStatusCode(t, http.StatusUnauthorized, tlsConfig, url, "", "")
		waitForStatusCode(t, http.StatusUnauthorized, tlsConfig, url, monitorKeys[0], readerKeys[1])
		deniedStatus := http.StatusForbidden
		if path == "" {
			deniedStatus = http.StatusUnauthorized // The browser then asks again.
		}
		requireSubstring(t, waitForStatusCode(t, deniedStatus, tlsConfig, url, readerKeys...), "needs the verb monitor")
		requireSubstring(t, waitForStatusCode(t, deniedStatus, tlsConfig, url, scopedKeys...), "needs the verb monitor")
		output += waitForStatusCode(t, http.StatusOK, tlsConfig, url, monitorKeys...)
	}
	for _, member := range cluster.Nodes {
		output += readText(t, member.LogFile) + waitForStatusCode(t, http.StatusOK, tlsConfig, member.S3Endpoint+"/_stripeseal/metrics", monitorKeys...)
	}
	for _, expected := range []string{
		`stripeseal_s3_requests_total{method="GET",outcome="denied"} 1`, `stripeseal_s3_requests_total{method="GET",outcome="ok"} 1`,
		`stripeseal_shard_requests_total{method="read",outcome="ok"} 1`, "stripeseal_cluster_tiles 200",
	} {
		if !strings.Contains(output, expected+"\n") {
			t.Errorf("the metrics lack %s", expected)
		}
	}
	for _, secret := range []string{keyPrefix, cluster.SecretKey, cluster.NodeSecret, monitorKeys[1]} {
		if strings.Contains(output, secret) {
			t.Errorf("the page, the metrics or a log contain %q", secret)
		}
	}
	alerts, alertGuide := readText(t, "../../deploy/alerts.yml"), readText(t, "../../docs/alerts.md")
	for _, name := range regexp.MustCompile(`stripeseal_\w+`).FindAllString(alerts+readText(t, "../../deploy/dashboard.json"), -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(output) {
			t.Errorf("an alert or the dashboard names the missing metric %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(alertGuide, "## "+match[1]+"\n") {
			t.Errorf("docs/alerts.md lacks the alert %s", match[1])
		}
	}
}

func TestInspectFollowsAChunkToItsTilesAndFindsCorruption(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, "slide/")
	member := cluster.Nodes[0]
	var chunkFields []string
	var diskPath string
	for _, path := range member.CapacityDevices {
		if match := regexp.MustCompile(`(?m)^(\d+-\d+-\d+) +\d+ +(\d+) +\d+ +ok$`).FindStringSubmatch(requireSuccess(t, "inspect", "disk", "--verify", path)); match != nil {
			chunkFields, diskPath = match[1:], path
		}
	}
	if chunkFields == nil {
		t.Fatal("no capacity disk lists a chunk")
	}
	configPath := filepath.Join(cluster.Options.Directory, "run", "node-0.toml")
	if output := requireSuccess(t, "inspect", "segment", "--config", configPath, "--tiles", chunkFields[0]); strings.Count(output, " ok\n") != 5 || !strings.Contains(output, `slides  "slide/`) {
		t.Errorf("expected 5 intact chunks and their tiles:\n%s", output)
	}
	requireFailure(t, "has no segment", "inspect", "segment", "--config", configPath, "1-99-99")
	requireFailure(t, "no valid label", "inspect", "disk", configPath)
	requireFailure(t, "not the directory of a node", "inspect", "journal", t.TempDir())

	requireNoError(t, cluster.Down())
	if output := requireSuccess(t, "inspect", "journal", member.Directory); !strings.Contains(output, " ok\n") || strings.Contains(output, "corrupt") {
		t.Errorf("expected intact frames:\n%s", output)
	}
	file, err := os.OpenFile(diskPath, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	offset, _ := strconv.ParseInt(chunkFields[1], 10, 64)
	_, err = file.WriteAt([]byte("corruption"), offset+1000)
	requireNoError(t, err)
	requireFailure(t, "1 of ", "inspect", "disk", "--verify", diskPath)

	requireNoError(t, os.Rename(cluster.Nodes[1].CapacityDevices[0], diskPath))
	requireFailure(t, diskPath+": capacity disk is refused: it belongs to node 2", "node", "--config", configPath)
}
