package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/authority"
	"stripeseal/internal/transport/rpc"
)

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// newBalancedClient returns a client without retries. As behind a TCP load balancer, each new
// connection goes to a node that is ready, and stays there.
func newBalancedClient(cluster *localcluster.Cluster) *s3.Client {
	tlsConfig := cluster.GetClientConfig().TLS
	dialReadyNode := func(ctx context.Context, network, _ string) (net.Conn, error) {
		for ctx.Err() == nil {
			endpoint := cluster.Nodes[rand.IntN(len(cluster.Nodes))].S3Endpoint
			if code, _ := fetchPage(tlsConfig, endpoint+"/_stripeseal/ready"); code == http.StatusOK {
				return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(endpoint, "https://"))
			}
		}
		return nil, ctx.Err()
	}
	return s3.New(s3.Options{
		BaseEndpoint: new("https://127.0.0.1"), UsePathStyle: true, Region: "any", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(cluster.AccessKey, cluster.SecretKey, ""),
		HTTPClient:  &http.Client{Transport: &http.Transport{DialContext: dialReadyNode, TLSClientConfig: tlsConfig}},
	})
}

func putAndVerifyTile(ctx context.Context, gateway *s3.Client, key string) error {
	bucket, expected := "slides", bytes.Repeat([]byte(key), 500)
	if _, err := gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(expected)}); err != nil {
		return err
	}
	response, err := gateway.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("tile %s has the wrong content", key)
	}
	return err
}

// startStalledPut returns once the gateway waits for the body. finish sends it, and checks the response.
func startStalledPut(t *testing.T, cluster *localcluster.Cluster, index int) (finish func()) {
	body, sender := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, cluster.Nodes[index].S3Endpoint+"/slides/stalled", body)
	requireNoError(t, err)
	timestamp, authorization := sigv4.NewSigner(cluster.AccessKey, cluster.SecretKey, "any").Sign(
		sigv4.Request{Method: request.Method, Path: request.URL.Path}, request.Host, sigv4.UnsignedPayload, time.Now())
	request.ContentLength = 2
	request.Header = http.Header{"X-Amz-Date": {timestamp}, "X-Amz-Content-Sha256": {sigv4.UnsignedPayload}, "Authorization": {string(authorization)}, "Expect": {"100-continue"}}
	result := make(chan error, 1)
	go func() {
		response, err := (&http.Transport{TLSClientConfig: cluster.GetClientConfig().TLS, ExpectContinueTimeout: time.Minute}).RoundTrip(request)
		if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusOK || !response.Close) {
			err = fmt.Errorf("the stalled put got %s with Close = %v, expected 200 and true", response.Status, response.Close)
		}
		result <- err
	}()
	_, err = sender.Write([]byte{1})
	requireNoError(t, err)
	return func() {
		_, _ = sender.Write([]byte{2})
		requireNoError(t, sender.Close())
		requireNoError(t, <-result)
	}
}

func TestRollingRestartFailsNoS3Request(t *testing.T) {
	const workerCount = 8
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true, ShardCount: 10, ChunkSize: 128 << 10, ShutdownDelay: 2 * time.Second})
	unchanged := loadCluster(t, cluster.Options.Directory)
	_, err := newBalancedClient(unchanged).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("slides")})
	requireNoError(t, err)
	var workers sync.WaitGroup
	var isFinished atomic.Bool
	defer workers.Wait()
	defer isFinished.Store(true)
	for worker := range workerCount {
		workers.Go(func() {
			gateway := newBalancedClient(unchanged)
			for index := 0; !isFinished.Load(); index++ {
				if err := putAndVerifyTile(t.Context(), gateway, fmt.Sprintf("slide-%d-%d/%d", worker, index%10, index)); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for index, member := range unchanged.Nodes {
		clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
		finishPut := startStalledPut(t, cluster, index)
		requireNoError(t, cluster.SignalNode(index, syscall.SIGTERM))
		waitForStatusCode(t, http.StatusServiceUnavailable, cluster.GetClientConfig().TLS, member.S3Endpoint+"/_stripeseal/ready")
		waitUntil(t, "the running node leads no group", func() bool {
			current := readStatus(t, cluster.Options.Directory)
			stopping := current.Nodes[index]
			return stopping.IsReachable && stopping.LeaderCount == 0 && current.ControlLeader != stopping.ID
		})
		waitForStatusCode(t, 0, cluster.GetClientConfig().TLS, member.S3Endpoint+"/_stripeseal/live")
		finishPut()
		waitUntil(t, "the node has exited", func() bool { return !cluster.IsRunning(index) })
		requireNoError(t, cluster.StartNode(index))
	}
}

func TestRemovedNodeFinishesItsS3Requests(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true, NodeCount: 6})
	directory := cluster.Options.Directory
	_, err := newBalancedClient(cluster).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("slides")})
	requireNoError(t, err)
	requireSuccess(t, "node", "drain", "--dir", directory, "6")
	waitUntil(t, "the node is drained", func() bool { return readStatus(t, directory).Nodes[5].IsDrained })
	finishPut := startStalledPut(t, cluster, 5)
	requireSuccess(t, "node", "remove", "--dir", directory, "6")
	waitForStatusCode(t, 0, cluster.GetClientConfig().TLS, cluster.Nodes[5].S3Endpoint+"/_stripeseal/live")
	finishPut()
	waitUntil(t, "the node has exited", func() bool { return !cluster.IsRunning(5) })
}

func TestReloadRenewsCertificatesAndRotatesTheNodeSecret(t *testing.T) {
	t.Parallel()
	const newSecret, newName = "the next node secret", "renewed.example.com"
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true})
	getConfigPath := func(index int) string {
		return filepath.Join(cluster.Options.Directory, "run", fmt.Sprintf("node-%d.toml", index))
	}
	reloadNodes := func(expectedLog string, change func(*node.FileConfig)) {
		for index, member := range cluster.Nodes {
			config, err := node.LoadConfig(getConfigPath(index))
			requireNoError(t, err)
			change(&config)
			count := strings.Count(readText(t, member.LogFile), expectedLog)
			requireNoError(t, errors.Join(config.Save(getConfigPath(index)), cluster.SignalNode(index, syscall.SIGHUP)))
			waitUntil(t, "the log has "+expectedLog, func() bool { return strings.Count(readText(t, member.LogFile), expectedLog) > count })
		}
	}
	oldConfig, err := node.LoadConfig(getConfigPath(0))
	requireNoError(t, err)
	oldConfigPath := filepath.Join(t.TempDir(), "old.toml")
	requireNoError(t, oldConfig.Save(oldConfigPath))
	reloadNodes("cannot reload", func(config *node.FileConfig) { config.TLS.KeyFile = oldConfigPath })
	requireSuccess(t, "init", "--config", oldConfigPath)

	issuer, err := authority.Load(filepath.Dir(oldConfig.TLS.CAFile))
	requireNoError(t, err)
	keyPair, err := issuer.IssueCertificate([]string{"127.0.0.1", newName}, time.Hour)
	requireNoError(t, errors.Join(err, keyPair.Save(oldConfig.TLS.CertificateFile, oldConfig.TLS.KeyFile)))
	reloadNodes("reloaded", func(config *node.FileConfig) { config.TLS, config.AcceptedNodeSecret = oldConfig.TLS, newSecret })
	reloadNodes("reloaded", func(config *node.FileConfig) {
		config.NodeSecret, config.AcceptedNodeSecret = newSecret, config.NodeSecret
	})
	reloadNodes("reloaded", func(config *node.FileConfig) { config.AcceptedNodeSecret = "" })

	tlsConfig := cluster.GetClientConfig().TLS.Clone()
	tlsConfig.ServerName = newName
	waitForStatusCode(t, http.StatusOK, tlsConfig, cluster.Nodes[0].S3Endpoint+"/_stripeseal/ready")
	requireFailure(t, rpc.ErrDenied.Error(), "init", "--config", oldConfigPath)
	requireSuccess(t, "node", "check-stop", "--dir", cluster.Options.Directory, "--wait", "1m", "1")
}
