package transfer

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/rpc"
)

const followTimeout = 3 * time.Minute

// site is a cluster with a client.
type site struct {
	*localcluster.Cluster
	store *client.Client
}

func startSite(t *testing.T) site { return startSiteOfSize(t, 5) }

func startSiteOfSize(t *testing.T, nodeCount int) site {
	if testing.Short() {
		t.Skip("starts clusters of processes")
	}
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, ChunkSize: 128 << 10, JournalSize: 128 << 20})
	config := cluster.GetClientConfig()
	config.Timeout = 20 * time.Second
	store, err := client.Dial(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return site{cluster, store}
}

func (s site) openEndpoint() (*rpc.Endpoint, error) {
	return rpc.NewEndpoint(rpc.Config{AccessKey: s.AccessKey, SecretKey: s.SecretKey})
}

func (s site) administer(t *testing.T, request control.AdminRequest) {
	t.Helper()
	endpoint, err := s.openEndpoint()
	requireNoError(t, err)
	defer endpoint.Close()
	_, err = control.Administer(t.Context(), sched.Real{}, endpoint, s.GetClientConfig().Addresses, request)
	requireNoError(t, err)
}

func (s site) visitUnreadable(ctx context.Context, visit func(bucket, key string)) error {
	endpoint, err := s.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	command := &recovery.Command{Scheduler: sched.Real{}, Transport: endpoint, Addresses: s.GetClientConfig().Addresses, Output: io.Discard}
	return command.VisitUnreadable(ctx, visit)
}

func (s site) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), append(arguments, "--dir", s.Options.Directory)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%q returned %v and %s", arguments, err, output)
	}
	return string(output)
}

// recoverWithoutSSDs erases the SSDs of the nodes from firstIndex on, and runs a forced recovery.
func (s site) recoverWithoutSSDs(t *testing.T, firstIndex int) {
	t.Helper()
	for index := firstIndex; index < len(s.Nodes); index++ {
		requireNoError(t, s.KillNode(index))
	}
	for _, node := range s.Nodes[firstIndex:] {
		requireNoError(t, os.RemoveAll(filepath.Join(node.Directory, "state")))
	}
	s.runCommand(t, "recover", "--yes")
}

// sitePair is a bucket at two sites, with a proxy in front of the source.
type sitePair struct {
	t            *testing.T
	main, backup site
	bucket       string
	proxyURL     string
	// intercept, unless nil, may answer a request itself.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler) bool]
	// beforeWrite, unless nil, is called between the fence of each write of a follower and its other checks.
	beforeWrite atomic.Pointer[func()]
}

func newSitePair(t *testing.T, main, backup site, bucket string) *sitePair {
	requireNoError(t, main.store.CreateBucket(t.Context(), bucket))
	return openSitePair(t, main, backup, bucket)
}

// openSitePair takes a bucket that main has.
func openSitePair(t *testing.T, main, backup site, bucket string) *sitePair {
	p := &sitePair{t: t, main: main, backup: backup, bucket: bucket}
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gateway, _ := url.Parse(main.Nodes[requestCount.Add(1)%int64(len(main.Nodes))].S3Endpoint)
		forward := httputil.NewSingleHostReverseProxy(gateway)
		forward.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		if intercept := p.intercept.Load(); intercept == nil || !(*intercept)(writer, request, forward) {
			forward.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	p.proxyURL = proxy.URL
	return p
}

// runningFollower is FollowBucket in a goroutine.
type runningFollower struct {
	cancel context.CancelFunc
	// wait returns its result.
	wait func() error
}

// stop is like a crash, because a follower saves nothing on its way out.
func (f runningFollower) stop() error {
	f.cancel()
	return f.wait()
}

func (p *sitePair) openSource(accessKey, secretKey string) *s3client.Bucket {
	source, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{p.proxyURL}, Region: "any", Bucket: p.bucket, AccessKey: accessKey, SecretKey: secretKey, Timeout: 10 * time.Second,
	})
	requireNoError(p.t, err)
	return source
}

func (p *sitePair) newJob() BucketImport {
	source := p.openSource(p.main.AccessKey, p.main.SecretKey)
	return BucketImport{Source: source, SourceLocation: Location{Bucket: p.bucket}, Destination: Location{Bucket: p.bucket}, RequestCount: 16, Deletes: true}
}

func (p *sitePair) startFollower(configure func(*Follow)) runningFollower {
	job := Follow{
		BucketImport: p.newJob(), Interval: 200 * time.Millisecond, Logger: slog.New(slog.NewTextHandler(p.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	if configure != nil {
		configure(&job)
	}
	ctx, cancel := context.WithTimeout(p.t.Context(), 3*followTimeout)
	result := make(chan error, 1)
	go func() {
		defer job.Source.Close()
		result <- FollowBucket(router.WithFenceCheck(ctx, func() error {
			if beforeWrite := p.beforeWrite.Load(); beforeWrite != nil {
				(*beforeWrite)()
			}
			return nil
		}), p.backup.store, job)
	}()
	running := runningFollower{cancel, sync.OnceValue(func() error { return <-result })}
	p.t.Cleanup(func() { _ = running.stop() })
	return running
}

// getBackup returns the zero value while the status does not have the bucket.
func (p *sitePair) getBackup() status.Backup {
	current, err := p.backup.GetStatus(p.t.Context())
	requireNoError(p.t, err)
	for _, backup := range current.Backups {
		if backup.Bucket == p.bucket {
			return backup
		}
	}
	return status.Backup{}
}

func (p *sitePair) waitForBackup(description string, isMet func(status.Backup) bool) status.Backup {
	p.t.Helper()
	for deadline := time.Now().Add(followTimeout); ; time.Sleep(50 * time.Millisecond) {
		if backup := p.getBackup(); isMet(backup) {
			return backup
		} else if time.Now().After(deadline) {
			p.t.Fatalf("timeout while waiting until %s: %+v", description, backup)
		}
	}
}

// waitUntilCurrent waits for the changes that were acknowledged before the call, and for all delete scans.
func (p *sitePair) waitUntilCurrent() status.Backup {
	p.t.Helper()
	now := time.Now()
	return p.waitForBackup("the backup is current", func(backup status.Backup) bool {
		return backup.CompleteUntil.After(now) && !slices.ContainsFunc(backup.Partitions, func(partition status.BackupPartition) bool { return partition.IsScanningForDeletes })
	})
}

func (p *sitePair) putTiles(target site, content string, keys ...string) {
	p.t.Helper()
	tiles := make([]client.Tile, len(keys))
	for index, key := range keys {
		tiles[index] = client.Tile{Key: key, Data: []byte(content)}
	}
	for _, result := range target.store.Upload(p.t.Context(), p.bucket, tiles) {
		requireNoError(p.t, result.Err)
	}
}

func (p *sitePair) deleteTiles(keys ...string) {
	p.t.Helper()
	for _, result := range p.main.store.DeleteBatch(p.t.Context(), p.bucket, keys) {
		requireNoError(p.t, result.Err)
	}
}

func formatKeys(format string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	return keys
}

// listVersions returns the MD5 and the time of each key under prefix, without that prefix.
func (p *sitePair) listVersions(target site, prefix string) map[string]string {
	p.t.Helper()
	versions := map[string]string{}
	for infos, err := range listTiles(p.t.Context(), retryingLister{target.store}, p.bucket, nil, []string{prefix}) {
		requireNoError(p.t, err)
		for _, info := range infos {
			versions[info.Key[len(prefix):]] = fmt.Sprintf("%x %d", info.MD5, info.ModifiedAt.UnixMilli())
		}
	}
	return versions
}

func (p *sitePair) requireVersions(prefix string, expected map[string]string) {
	p.t.Helper()
	if actual := p.listVersions(p.backup, prefix); !maps.Equal(actual, expected) {
		for _, versions := range []map[string]string{actual, expected} {
			for key := range versions {
				if actual[key] != expected[key] {
					p.t.Fatalf("the backup has %q as %q, expected %q; it has %d keys, expected %d", key, actual[key], expected[key], len(actual), len(expected))
				}
			}
		}
	}
}

func (p *sitePair) requireMirror() {
	p.t.Helper()
	p.waitUntilCurrent()
	p.requireVersions("", p.listVersions(p.main, ""))
}

// listEvents returns the state of each slide of the backup.
func (p *sitePair) listEvents() map[string]client.Event {
	events := map[string]client.Event{}
	for options := (client.ChangeOptions{IsSynced: true}); ; {
		page, err := p.backup.store.ReadChanges(p.t.Context(), p.bucket, options)
		requireNoError(p.t, err)
		for _, change := range page.Changes {
			events[change.Slide] = change.Event
		}
		if options.Cursor = page.Cursor; !page.HasMore {
			return events
		}
	}
}

// truncateResponse forwards request, and ends the connection in the middle of its response.
func truncateResponse(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
	recorded := httptest.NewRecorder()
	forward.ServeHTTP(recorded, request)
	writer.WriteHeader(recorded.Code)
	_, _ = io.CopyN(writer, recorded.Body, int64(recorded.Body.Len()/2))
	_ = http.NewResponseController(writer).Flush()
	panic(http.ErrAbortHandler)
}

// forwardAndCall calls afterRequest between the source's answer to request and its delivery.
func forwardAndCall(writer http.ResponseWriter, request *http.Request, forward http.Handler, afterRequest func()) {
	recorded := httptest.NewRecorder()
	forward.ServeHTTP(recorded, request)
	afterRequest()
	maps.Copy(writer.Header(), recorded.Header())
	writer.WriteHeader(recorded.Code)
	_, _ = writer.Write(recorded.Body.Bytes())
}
