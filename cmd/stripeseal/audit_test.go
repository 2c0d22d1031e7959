package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/shard"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// auditedCluster is a cluster with the bucket "slides".
type auditedCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startAuditedCluster(t *testing.T, options localcluster.Options) auditedCluster {
	cluster := auditedCluster{clustertest.Start(t, options), t}
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides", nil)
	return cluster
}

func (c auditedCluster) newS3Request(line string, body []byte) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Nodes[0].S3Endpoint+target, bytes.NewReader(body))
	requireNoError(c.t, err)
	return request
}

// sendS3 signs the request unless keys is empty, and returns the body of the response.
func (c auditedCluster) sendS3(expected int, keys client.Config, line string, body []byte, headers ...string) string {
	c.t.Helper()
	request := c.newS3Request(line, body)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	if keys.AccessKey != "" {
		request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
		credentials := aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey}
		requireNoError(c.t, signer.NewSigner().SignHTTP(c.t.Context(), credentials, request, unsignedPayload, "s3", "any", time.Now()))
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(c.t, err)
	content, err := io.ReadAll(response.Body)
	requireNoError(c.t, errors.Join(err, response.Body.Close()))
	if response.StatusCode != expected {
		c.t.Fatalf("%s: status %d, expected %d: %.300s", line, response.StatusCode, expected, content)
	}
	return string(content)
}

func (c auditedCluster) presignGet(keys client.Config, path string, lifetime time.Duration) (line string) {
	credentials := aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey}
	request := c.newS3Request(fmt.Sprintf("GET %s?X-Amz-Expires=%.0f", path, lifetime.Seconds()), nil)
	url, _, err := signer.NewSigner().PresignHTTP(c.t.Context(), credentials, request, unsignedPayload, "s3", "any", time.Now())
	requireNoError(c.t, err)
	return "GET " + strings.TrimPrefix(url, c.Nodes[0].S3Endpoint)
}

// runCommand returns only the standard output.
func (c auditedCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.t.Context(), clustertest.GetExecutable(c.t), append(arguments, "--dir", c.Options.Directory)...).Output()
	if failure, hasOutput := errors.AsType[*exec.ExitError](err); hasOutput {
		c.t.Fatalf("%v: %v\n%s", arguments, err, failure.Stderr)
	}
	requireNoError(c.t, err)
	return string(output)
}

// checkCounts compares the total count of each "PROTOCOL ACTION OUTCOME SLIDE" that the query selects.
func (c auditedCluster) checkCounts(expected map[string]int64, flags ...string) {
	c.t.Helper()
	counts := map[string]int64{}
	for line := range strings.Lines(c.runCommand(append([]string{"audit", "--json"}, flags...)...)) {
		var record audit.Record
		requireNoError(c.t, json.Unmarshal([]byte(line), &record))
		if record.Action == audit.ActionGap {
			continue
		}
		counts[strings.TrimSpace(fmt.Sprint(record.Protocol, " ", record.Action, " ", record.Outcome, " ", record.Slide))] += record.Count
		if record.Protocol != audit.ProtocolNode && record.Source != "127.0.0.1" || time.Since(record.FirstAt).Abs() > 10*time.Minute {
			c.t.Errorf("the record has the wrong source or time: %s", line)
		}
	}
	if fmt.Sprint(counts) != fmt.Sprint(expected) {
		c.t.Errorf("audit %v:\n%v, expected\n%v", flags, counts, expected)
	}
}

func buildArchive(t *testing.T, names ...string) []byte {
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	for _, name := range names {
		requireNoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: 1}))
		_, err := archive.Write([]byte{1})
		requireNoError(t, err)
	}
	requireNoError(t, archive.Close())
	return content.Bytes()
}

func TestAuditLogCoversS3(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	keys := createCredential(t, cluster.Cluster, "--verbs", "read,list,write,delete", "--bucket", "slides", "--prefix", "a/", "--owner", "lab", "--max-token-lifetime", "1h")
	const ok, denied = http.StatusOK, http.StatusForbidden
	large := make([]byte, 5<<20)
	cluster.sendS3(ok, keys, "PUT /slides/a/s_files/1/0_0.jpeg", []byte("tile"))
	cluster.sendS3(ok, keys, "PUT /slides/a/?extract=tar", buildArchive(t, "s.dzi", "t_files/1/0_0.jpeg", "t_files/1/0_1.jpeg"))
	cluster.sendS3(ok, keys, "PUT /slides/a/large.bin", large)
	cluster.sendS3(ok, keys, "PUT /slides/a/copy/1", nil, "X-Amz-Copy-Source", "slides/a/s.dzi")
	_, uploadID, _ := strings.Cut(cluster.sendS3(ok, keys, "POST /slides/a/parts.bin?uploads=", nil), "<UploadId>")
	upload := " /slides/a/parts.bin?uploadId=" + uploadID[:tile.UploadIDLength]
	_, etag, _ := strings.Cut(cluster.sendS3(ok, keys, "PUT"+upload+"&partNumber=1", nil, "X-Amz-Copy-Source", "slides/a/large.bin"), "<ETag>")
	etag, _, _ = strings.Cut(etag, "</ETag>")
	cluster.sendS3(ok, keys, "POST"+upload, []byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>"))
	cluster.sendS3(ok, keys, "GET /slides/a/s_files/1/0_0.jpeg", nil)
	cluster.sendS3(http.StatusPartialContent, keys, "GET /slides/a/large.bin", nil, "Range", "bytes=5-9")
	cluster.sendS3(http.StatusNotFound, keys, "GET /slides/a/absent/1", nil)
	cluster.sendS3(ok, keys, "POST /slides?archive=tar", []byte(`["a/s.dzi", "a/t_files/1/0_0.jpeg"]`))
	cluster.sendS3(ok, keys, "GET /slides/a/t_files/?archive=tar", nil)
	cluster.sendS3(ok, keys, "GET /slides?prefix=a%2Fs", nil)
	cluster.sendS3(denied, keys, "GET /slides/b/s.dzi", nil)
	cluster.sendS3(denied, keys, "POST /slides?archive=tar", []byte(`["a/s.dzi", "c/1"]`))
	cluster.sendS3(denied, keys, "DELETE /slides", nil)
	cluster.sendS3(ok, client.Config{}, cluster.presignGet(keys, "/slides/a/s.dzi", time.Hour), nil)
	cluster.sendS3(denied, client.Config{}, cluster.presignGet(keys, "/slides/a/s.dzi", 2*time.Hour), nil)
	cluster.sendS3(ok, keys, "POST /slides?delete=", []byte("<Delete><Object><Key>a/copy/1</Key></Object><Object><Key>b/1</Key></Object></Delete>"))
	cluster.sendS3(denied, client.Config{AccessKey: keys.AccessKey, SecretKey: "wrong"}, "GET /slides/a/s.dzi", nil)
	cluster.checkCounts(map[string]int64{
		"s3 write ok a/s_files/": 2, "s3 write ok a/t_files/": 2, "s3 write ok a/large.bin": 1, "s3 write ok a/copy/": 1,
		"s3 upload ok a/parts.bin": 2, "s3 write ok a/parts.bin": 1,
		"s3 read ok a/s_files/": 3, "s3 read ok a/t_files/": 3, "s3 read ok a/large.bin": 2, "s3 read not_found a/absent/": 1, "s3 list ok a/s": 1,
		"s3 read denied b/s_files/": 1, "s3 read denied c/": 1, "s3 delete_bucket denied": 1, "s3 read unauthenticated a/s_files/": 1,
		"presigned read ok a/s_files/": 1, "presigned read denied a/s_files/": 1, "s3 delete ok a/copy/": 1, "s3 delete denied b/": 1,
	}, "--credential", "lab")

	const subject = "user\n\x1b[2J\u009b"
	token := strings.TrimSpace(cluster.runCommand("token", "slides", "a/t", "--subject", subject))
	cluster.sendS3(ok, client.Config{}, "GET /slides/a/t_files/1/0_0.jpeg?"+token, nil, "X-Forwarded-For", "claimed, 192.0.2.7")
	cluster.sendS3(denied, client.Config{}, "GET /slides/a/s.dzi?"+token, nil)
	cluster.sendS3(denied, client.Config{AccessKey: keys.SecretKey, SecretKey: keys.AccessKey}, "GET /slides/swapped/1", nil)
	cluster.checkCounts(map[string]int64{"token read ok a/t_files/": 1, "token read denied a/s_files/": 1}, "--subject", subject)
	cluster.checkCounts(map[string]int64{"s3 read unauthenticated swapped/": 1}, "--slide", "swapped/")
	cluster.checkCounts(map[string]int64{}, "--until", "1h")
	for _, output := range []string{cluster.runCommand("audit"), cluster.runCommand("audit", "--json")} {
		_, signature, _ := strings.Cut(token, "=")
		for _, forbidden := range []string{keys.SecretKey, cluster.SecretKey, signature, "\x1b", "\u009b", "user\n", "claimed"} {
			if strings.Contains(output, forbidden) || !strings.Contains(output, "192.0.2.7") {
				t.Errorf("the log has %q, or lacks the forwarded address:\n%s", forbidden, output)
			}
		}
	}

	current := readStatus(t, cluster.Options.Directory)
	liveBytes := int64(7 + 2*len(large))
	expected := []status.Bucket{{Name: "slides", BucketUsage: shard.BucketUsage{TileCount: 6, Bytes: liveBytes}, QuotaBytes: liveBytes}}
	if !slices.Equal(current.Buckets, expected) || current.LiveBytes != expected[0].Bytes || current.LogicalBytesWritten != expected[0].Bytes+1 || *current.AuditLogBytes == 0 {
		t.Errorf("the buckets are %v, with %d live and %d written bytes; expected %v, without the audit log", current.Buckets, current.LiveBytes, current.LogicalBytesWritten, expected)
	}
}

func TestAuditLogCoversTheGoClientAndTheCommands(t *testing.T) {
	t.Parallel()
	cluster, ctx := startAuditedCluster(t, localcluster.Options{}), t.Context()
	keys := createCredential(t, cluster.Cluster, "--verbs", "read,list,write,delete", "--prefix", "a/", "--owner", "lab")
	connection := dialCluster(t, keys)
	names := []string{"a/s_files/1/0_0.jpeg", "a/s_files/1/0_1.jpeg", "a/t/1", "a/old/1"}
	for _, name := range names {
		_, err := connection.Put(ctx, "slides", client.Tile{Key: name, Data: []byte("tile")})
		requireNoError(t, err)
	}
	connection.GetBatch(ctx, "slides", append(names[:3:3], "a/t/2"))
	requireNoError(t, connection.Delete(ctx, "slides", names[2]))
	_, err := connection.DeletePrefix(ctx, "slides", "a/s_files/", time.Time{})
	requireNoError(t, err)
	_, _, readError := connection.Get(ctx, "slides", "b/1")
	_, listError := connection.List(ctx, "slides", client.ListOptions{Prefix: "b/"})
	for _, err := range []error{readError, listError, connection.Delete(ctx, "slides", "b/1"), connection.CreateBucket(ctx, "other")} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("a request out of scope returned %v", err)
		}
	}
	cluster.checkCounts(map[string]int64{
		"rpc write ok a/s_files/": 2, "rpc write ok a/t/": 1, "rpc write ok a/old/": 1, "rpc read ok a/s_files/": 2, "rpc read ok a/t/": 1, "rpc read not_found a/t/": 1,
		"rpc delete ok a/t/": 1, "rpc delete ok a/s_files/": 2, "rpc read denied b/": 1, "rpc list denied b/": 1, "rpc delete denied b/": 1, "rpc create_bucket denied": 1,
	}, "--credential", keys.AccessKey)

	var receipt client.PurgeReceipt
	requireNoError(t, json.Unmarshal([]byte(cluster.runCommand("purge", "--json", "--bucket", "slides", "--prefix", "a/s")), &receipt))
	if !receipt.IsLogged || receipt.AccessKey != cluster.AccessKey || len(receipt.ConfirmedNodes) != len(cluster.Nodes) || receipt.ShardCount != 5 ||
		!strings.Contains(cluster.runCommand("audit", "--slide", "a/s", "--action", "purge_receipt"), receipt.ID) {
		t.Errorf("the receipt %+v is incomplete, or not in the log", receipt)
	}
	cluster.runCommand("settings", "--reclaim-time", "1s", "--audit-retention", "48h")
	admin := dialCluster(t, cluster.GetClientConfig())
	requireNoError(t, admin.SetBucketLifecycle(ctx, "slides", []client.LifecycleRule{{IsEnabled: true, Prefix: "a/old/", Age: time.Millisecond}}))
	cluster.waitForRecord("a/old/", "--action", "expire")
	cluster.runCommand("credential", "revoke", keys.AccessKey)
	if _, err := connection.Head(ctx, "slides", names[0]); !errors.Is(err, client.ErrDenied) {
		t.Errorf("after the revocation, Head returned %v", err)
	}
	cluster.waitForRecord("unauthenticated", "--action", "connect")
	requireSuccess(t, "node", "reload", "--config", filepath.Join(cluster.Options.Directory, "run", "node-0.toml"))
	cluster.checkCounts(map[string]int64{
		"node reload_node ok": 1, "s3 create_bucket ok": 1, "rpc create_credential ok": 1, "rpc purge ok a/s": 1, "rpc purge_receipt ok a/s": 1,
		"rpc change_settings ok": 1, "rpc set_lifecycle ok": 1, "rpc revoke_credential ok": 1,
	}, "--action", "admin", "--outcome", "ok")
	requireFailure(t, "is unknown", "audit", "--dir", cluster.Options.Directory, "--action", "reed")
	requireFailure(t, "at least 24h", "settings", "--dir", cluster.Options.Directory, "--audit-retention", "1h")

	page, err := dialCluster(t, createCredential(t, cluster.Cluster, "--verbs", "audit")).List(ctx, tile.AuditBucket, client.ListOptions{})
	requireNoError(t, err)
	batchKey := page.Tiles[0].Key
	_, _, readError = dialCluster(t, createCredential(t, cluster.Cluster, "--verbs", "read,list,monitor")).Get(ctx, tile.AuditBucket, batchKey)
	_, putError := admin.Put(ctx, tile.AuditBucket, client.Tile{Key: batchKey})
	_, prefixError := admin.DeletePrefix(ctx, tile.AuditBucket, "", time.Time{})
	for index, err := range []error{readError, putError, prefixError, admin.Delete(ctx, tile.AuditBucket, batchKey)} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("request %d for the audit log returned %v, expected ErrDenied", index, err)
		}
	}
}

func (c auditedCluster) waitForRecord(text string, flags ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(c.runCommand(append([]string{"audit"}, flags...)...), text); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("audit %v has no record with %q", flags, text)
		}
	}
}

func TestAuditLogSurvivesAStopAndMarksACrash(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/a/1", []byte("tile"))
	cluster.runCommand("cluster", "down")
	cluster.runCommand("cluster", "up", "--detach")
	cluster.Cluster = loadCluster(t, cluster.Options.Directory)
	cluster.checkCounts(map[string]int64{"s3 write ok a/": 1}, "--slide", "a/")
	if output := cluster.runCommand("audit"); strings.Contains(output, "after a crash") {
		t.Errorf("an orderly stop left a gap:\n%s", output)
	}

	for _, member := range cluster.Nodes[:2] {
		requireNoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	}
	clustertest.WaitForHealth(t, cluster.Cluster, status.HealthDegraded, time.Minute)
	cluster.checkCounts(map[string]int64{"s3 write ok a/": 1}, "--slide", "a/")
	cluster.waitForRecord(`{"node":1,"reason":"the node is down`, "--slide", "a/")
	output, err := executeProgram(t, "purge", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "b/")
	if err == nil || !strings.Contains(strings.Join(strings.Fields(output), " "), "Confirmed nodes [3 4 5] Pending nodes [1 2]") {
		t.Errorf("a purge without two nodes returned %v:\n%s", err, output)
	}
	cluster.runCommand("cluster", "start-node", "0")
	cluster.waitForRecord(`{"node":1,"reason":"the node has started after a crash"}`, "--slide", "a/")
}
