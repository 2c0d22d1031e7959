package main

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// startRecordingProxy returns the URL of a proxy to a gateway, and a function that returns all of its responses.
func startRecordingProxy(t *testing.T, cluster *localcluster.Cluster) (string, func() string) {
	gateway, err := url.Parse(cluster.Nodes[0].S3Endpoint)
	requireNoError(t, err)
	var mutex sync.Mutex
	var responses strings.Builder
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorded := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(recorded, request)
		for name, values := range recorded.Header() {
			writer.Header()[name] = values
		}
		writer.WriteHeader(recorded.Code)
		_, _ = writer.Write(recorded.Body.Bytes())
		mutex.Lock()
		defer mutex.Unlock()
		responses.Write(recorded.Body.Bytes())
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return responses.String()
	}
}

func newFollowCommand(t *testing.T, backup *localcluster.Cluster, endpoint string, keys client.Config, flags ...string) *exec.Cmd {
	arguments := []string{"import", "--dir", backup.Options.Directory, "s3://slides", "slides", "--source-endpoint", endpoint, "--follow", "--follow-interval", "100ms", "--delete"}
	follower := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), append(arguments, flags...)...)
	follower.Env = append(os.Environ(), sourceAccessKeyVariable+"="+keys.AccessKey, sourceSecretKeyVariable+"="+keys.SecretKey)
	return follower
}

func waitForBackup(t *testing.T, backup *localcluster.Cluster) {
	t.Helper()
	now := time.Now()
	waitUntil(t, "the backup is current", func() bool {
		current := readStatus(t, backup.Options.Directory)
		return current.ReplicationLagSeconds != nil && current.Backups[0].CompleteUntil.After(now) && !current.Backups[0].Partitions[0].IsScanningForDeletes
	})
}

func readAuditCopy(t *testing.T, store *client.Client, prefix string) (content []byte) {
	const bucket = "main-audit"
	page, _ := store.List(t.Context(), bucket, client.ListOptions{Prefix: prefix})
	for _, info := range page.Tiles {
		data, _, _ := store.Get(t.Context(), bucket, info.Key)
		content = append(content, data...)
	}
	return content
}

func TestFailoverKeepsCredentialsHoldsAndSettings(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	mainCluster, main := startImportCluster(t, t.TempDir())
	backupCluster, backup := startImportCluster(t, t.TempDir())
	mainDirectory, backupDirectory := mainCluster.Options.Directory, backupCluster.Options.Directory
	endpoint, getResponses := startRecordingProxy(t, mainCluster)
	scanner, portal := createCredential(t, mainCluster, "--verbs", "create", "--bucket", "slides", "--owner", "scanner"), createCredential(t, mainCluster, "--verbs", "read")
	revoked, other := createCredential(t, mainCluster, "--verbs", "read"), createCredential(t, mainCluster, "--verbs", "read", "--bucket", "other")
	token, err := client.SignToken(portal.AccessKey, portal.SecretKey, client.TokenOptions{Bucket: "slides", Prefix: "held/", Lifetime: time.Hour})
	requireNoError(t, err)
	const cors = `<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`
	rules := []client.LifecycleRule{{IsEnabled: true, Prefix: "old/", Age: 24 * time.Hour}}
	held, released, own := client.LegalHold{Prefix: "held/", Name: "a", Reason: "court"}, client.LegalHold{Prefix: "released/", Name: "b", Reason: "court"}, client.LegalHold{Prefix: "own/", Name: "c", Reason: "local"}
	writer := newS3Writer(t, mainCluster, scanner.AccessKey, scanner.SecretKey)
	requireNoError(t, errors.Join(
		writer.putObject("held/1", "pixels"), writer.putObject("released/1", "pixels"), main.SetLegalHolds(ctx, "slides", held, released), backup.SetLegalHolds(ctx, "slides", own),
		main.SetBucketCORS(ctx, "slides", cors), main.SetBucketLifecycle(ctx, "slides", rules),
		main.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(2 * time.Hour), QuotaTileCount: new(int64(100)), IsLocked: true, HasWholeDirectories: new(true)}),
		backup.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(3 * time.Hour)}),
	))

	flags := []string{"--copy", "settings,holds,credentials"}
	if output, err := newFollowCommand(t, backupCluster, endpoint, mainCluster.GetClientConfig(), flags...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte("the verb secrets")) {
		t.Fatalf("without the grant, the follower returned %v and %s", err, output)
	}
	follower := newFollowCommand(t, backupCluster, endpoint, createCredential(t, mainCluster, "--verbs", "read,list,backup,secrets"), flags...)
	follower.Stderr = t.Output()
	requireNoError(t, follower.Start())
	defer func() { _, _ = follower.Process.Kill(), follower.Wait() }()
	waitForHolds := func(expected ...string) {
		waitUntil(t, "the holds are copied", func() bool {
			holds, err := backup.ListLegalHolds(ctx, "slides", "")
			return err == nil && slices.EqualFunc(holds, expected, func(hold client.LegalHold, name string) bool { return hold.Name == name })
		})
	}
	waitForHolds("a", "c", "b")
	requireNoError(t, errors.Join(main.ReleaseLegalHolds(ctx, "slides", released), main.Delete(ctx, "slides", "released/1")))
	requireSuccess(t, "credential", "revoke", "--dir", mainDirectory, revoked.AccessKey)
	waitForBackup(t, backupCluster)
	waitForHolds("a", "c")
	bucket, err := backup.GetBucket(ctx, "slides")
	if err != nil || bucket.CORS != cors || bucket.Policy.UndeletePeriod != 3*time.Hour || bucket.Policy.IsLocked || len(bucket.Lifecycle) > 0 || bucket.Quota.IsSet() || hasCopies(t, backup, "released/1") {
		t.Fatalf("before the failover, the bucket is %+v and %v, expected only the CORS rules, its own period, and no released tile", bucket, err)
	}
	waitUntil(t, "the backup has whole directories", func() bool {
		copied, err := backup.GetBucket(ctx, "slides")
		return err == nil && copied.HasWholeDirectories
	})
	tileURL := backupCluster.Nodes[0].S3Endpoint + "/slides/held/1?" + token
	waitForStatusCode(t, http.StatusForbidden, nil, tileURL)
	if responses := getResponses(); strings.Contains(responses, scanner.SecretKey) || !strings.Contains(responses, "sealed_credentials") {
		t.Fatal("the link has carried a plain secret key, or no sealed one")
	}

	for index := range mainCluster.Nodes {
		requireNoError(t, mainCluster.KillNode(index))
	}
	output := requireSuccess(t, "backup", "failover", "--dir", backupDirectory, "--bucket", "slides")
	requireSubstring(t, output, "Enabled the credential "+scanner.AccessKey)
	requireSubstring(t, output, `incomplete slide "held/"`)
	waitForStatusCode(t, http.StatusOK, nil, tileURL)
	requireNoError(t, newS3Writer(t, backupCluster, scanner.AccessKey, scanner.SecretKey).putObject("new/1", "pixels"))
	requireSubstring(t, output, `deletes the keys that start with "old/" at the age 24h`)
	if bucket, err = backup.GetBucket(ctx, "slides"); err != nil || len(bucket.Lifecycle) > 0 || bucket.Policy.IsLocked {
		t.Errorf("without --apply-settings, the bucket is %+v and %v, expected no rule and no lock", bucket, err)
	}
	requireSuccess(t, "backup", "failover", "--dir", backupDirectory, "--bucket", "slides", "--apply-settings")
	if bucket, err = backup.GetBucket(ctx, "slides"); err != nil || !slices.Equal(bucket.Lifecycle, rules) || bucket.Quota.TileCount != 100 || !bucket.Policy.IsLocked {
		t.Errorf("after the failover, the bucket is %+v and %v, expected the source's rules, quota and lock", bucket, err)
	}
	if err := backup.Delete(ctx, "slides", "held/1"); !errors.Is(err, client.ErrLegalHold) {
		t.Errorf("the delete of a held tile returned %v", err)
	}
	requireSuccess(t, "credential", "revoke", "--dir", backupDirectory, portal.AccessKey)
	requireSuccess(t, "backup", "failover", "--dir", backupDirectory, "--bucket", "slides")
	listed := requireSuccess(t, "credential", "list", "--dir", backupDirectory)
	for _, accessKey := range []string{mainCluster.AccessKey, revoked.AccessKey, other.AccessKey, portal.AccessKey} {
		if strings.Contains(listed, accessKey) {
			t.Errorf("the backup has the credential %s:\n%s", accessKey, listed)
		}
	}

	// The failback of docs/backup.md.
	for index := range mainCluster.Nodes {
		requireNoError(t, mainCluster.StartNode(index))
	}
	failback := newFollowCommand(t, mainCluster, backupCluster.Nodes[0].S3Endpoint, backupCluster.GetClientConfig())
	requireNoError(t, failback.Start())
	defer func() { _, _ = failback.Process.Kill(), failback.Wait() }()
	waitForBackup(t, mainCluster)
	requireSuccess(t, "backup", "failover", "--dir", mainDirectory, "--bucket", "slides")
	requireFailure(t, "confirm with --yes", "backup", "reset", "--dir", backupDirectory, "--bucket", "slides")
	requireSuccess(t, "backup", "reset", "--dir", backupDirectory, "--bucket", "slides", "--yes")
	requireEqualBuckets(t, backup, main)
}

func TestFollowerRepeatsAPurgeAfterTheUndeletePeriod(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	mainCluster, main := startImportCluster(t, t.TempDir())
	backupCluster, backup := startImportCluster(t, t.TempDir())
	requireNoError(t, backup.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(time.Hour)}))
	writer := newS3Writer(t, mainCluster, mainCluster.AccessKey, mainCluster.SecretKey)
	requireNoError(t, errors.Join(writer.putObject("study-1/patient/1", "pixels"), writer.putObject("study-2/patient/1", "pixels")))
	keys := createCredential(t, mainCluster, "--verbs", "read,list,audit")
	follower := newFollowCommand(t, backupCluster, mainCluster.Nodes[0].S3Endpoint, keys, "--copy", "purges", "--audit-bucket", "main-audit")
	follower.Stderr = t.Output()
	requireNoError(t, follower.Start())
	defer func() { _, _ = follower.Process.Kill(), follower.Wait() }()
	waitForBackup(t, backupCluster)
	// A query of the log stores the records that the nodes have.
	requireSuccess(t, "audit", "--dir", mainCluster.Options.Directory)
	isInLog := func(name string) bool {
		return bytes.Contains(readAuditCopy(t, backup, "slides/log/"), []byte(name))
	}
	waitUntil(t, "the puts' records are copied", func() bool { return isInLog("study-1/patient/") && isInLog("study-2/patient/") })
	requireNoError(t, main.Delete(ctx, "slides", "study-1/patient/1"))
	_, err := main.PurgeName(ctx, "slides", "study-1")
	requireNoError(t, err)
	waitUntil(t, "the receipt is copied", func() bool {
		return bytes.Contains(readAuditCopy(t, backup, "slides/log/"), []byte(`"action":"purge_receipt"`))
	})
	waitForBackup(t, backupCluster)
	retained, err := backup.ListRetained(ctx, "slides", client.Selection{})
	if pending := readAuditCopy(t, backup, "slides/pending-purges/"); err != nil || len(retained) != 1 || !bytes.Contains(pending, []byte("study-1")) {
		t.Fatalf("the backup retains %+v with %v, and has the pending purges %q; expected study-1 in both", retained, err, pending)
	}
	requireNoError(t, backup.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(time.Second)}))
	waitUntil(t, "the purge is repeated", func() bool { return len(readAuditCopy(t, backup, "slides/pending-purges/")) == 0 })
	requireSubstring(t, requireSuccess(t, "audit", "--dir", backupCluster.Options.Directory, "--action", "purge_receipt"), "slides/study-1")
	waitUntil(t, "the log is redacted", func() bool { return len(readAuditCopy(t, backup, "slides/pending-redactions/")) == 0 })
	if isInLog("study-1/patient/") || !isInLog("study-2/patient/") {
		t.Fatalf("the copied log is %s, expected only the name of the second study. The original is %s", readAuditCopy(t, backup, "slides/log/"),
			requireSuccess(t, "audit", "--dir", mainCluster.Options.Directory, "--json"))
	}
}
