package s3_test

import (
	"archive/tar"
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// sdkCall is a request whose attempts are signed one by one, and go to different gateways.
type sdkCall struct {
	method, target, body string
	headers              map[string]string
}

type retryFixture struct {
	*testing.T
	cluster *localcluster.Cluster
	client  *http.Client
}

func newPutCall(target, body string) sdkCall {
	return sdkCall{method: "PUT", target: target, body: body}
}

func newDeleteCall(target string) sdkCall { return sdkCall{method: "DELETE", target: target} }

// withHeader returns a copy of the call with one more header.
func (c sdkCall) withHeader(name, value string) sdkCall {
	headers := map[string]string{name: value}
	maps.Copy(headers, c.headers)
	c.headers = headers
	return c
}

// sendAttempt returns the status, the ETag header and the body, separated by spaces. Attempt 0 has no invocation ID.
// All other calls share one, so only their other fields tell them apart.
func (f retryFixture) sendAttempt(call sdkCall, attempt int) string {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), call.method, f.cluster.Nodes[attempt].S3Endpoint+call.target, strings.NewReader(call.body))
	if err != nil {
		f.Fatal(err)
	}
	request.Host = "gateways" // A response can name its host.
	signed := sigv4.Request{Method: call.method, Path: request.URL.Path}
	for name, values := range request.URL.Query() {
		signed.Query = append(signed.Query, sigv4.Field{Name: name, Value: values[0]})
	}
	for name, value := range call.headers {
		request.Header.Set(name, value)
		signed.Headers = append(signed.Headers, sigv4.Field{Name: name, Value: value})
	}
	signer := sigv4.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "any")
	timestamp, authorization := signer.Sign(signed, request.Host, sigv4.UnsignedPayload, time.Now())
	request.Header.Set("x-amz-date", timestamp)
	request.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	request.Header.Set("authorization", string(authorization))
	if attempt > 0 {
		request.Header.Set("amz-sdk-invocation-id", "shared")
		request.Header.Set("amz-sdk-request", fmt.Sprintf("attempt=%d; max=3", attempt))
	}
	response, err := f.client.Do(request)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		f.Fatal(err)
	}
	return fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("etag"), body)
}

func (f retryFixture) requireSuccess(call sdkCall, attempt int) string {
	f.Helper()
	response := f.sendAttempt(call, attempt)
	if !strings.HasPrefix(response, "20") {
		f.Fatalf("attempt %d of %s %s returned %.300q, expected success", attempt, call.method, call.target, response)
	}
	return response
}

// checkRetry sends call, later and the retry of call. The retry must get the first response, and not change that to read.
func (f retryFixture) checkRetry(call, later sdkCall, read string) {
	f.Helper()
	first := f.requireSuccess(call, 1)
	f.requireSuccess(later, 0)
	expected := f.sendAttempt(sdkCall{method: "GET", target: read}, 0)
	if second := f.sendAttempt(call, 2); second != first {
		f.Errorf("the retry of %s %s returned %.300q, expected %.300q", call.method, call.target, second, first)
	}
	if actual := f.sendAttempt(sdkCall{method: "GET", target: read}, 0); actual != expected {
		f.Errorf("after the retry of %s %s, GET returned %.300q, expected %.300q", call.method, call.target, actual, expected)
	}
}

func (f retryFixture) createUpload(path string) (target string) {
	response := f.requireSuccess(sdkCall{method: "POST", target: path + "?uploads"}, 0)
	return path + "?uploadId=" + url.QueryEscape(regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(response)[1])
}

// encodeVersions returns a tar archive that has each of contents under the name "k".
func encodeVersions(t *testing.T, contents ...string) string {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	var err error
	for _, content := range contents {
		err = errors.Join(err, writer.WriteHeader(&tar.Header{Name: "k", Size: int64(len(content))}))
		_, _ = io.WriteString(writer, content) // Close reports missing bytes.
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	return buffer.String()
}

func TestSDKRetryOfEachKindOfWriteGetsItsFirstResponse(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	f := retryFixture{t, clustertest.Start(t, localcluster.Options{}), http.DefaultClient}
	put, remove, withHeader := newPutCall, newDeleteCall, sdkCall.withHeader
	large, etag := strings.Repeat("x", 9<<20), fmt.Sprintf(`"%x"`, md5.Sum([]byte("old")))
	f.requireSuccess(put("/tiles", ""), 0)
	for _, key := range []string{"match", "source", "batch"} {
		f.requireSuccess(put("/tiles/"+key, "old"), 0)
	}

	f.checkRetry(put("/tiles/put", "first"), remove("/tiles/put"), "/tiles/put")
	f.checkRetry(remove("/tiles/put"), put("/tiles/put", "later"), "/tiles/put")
	f.checkRetry(withHeader(put("/tiles/match", "first"), "if-match", etag), remove("/tiles/match"), "/tiles/match")
	f.checkRetry(put("/tiles/large", large), remove("/tiles/large"), "/tiles/large")
	f.checkRetry(withHeader(put("/tiles/large", large), "if-none-match", "*"), put("/tiles/large", "later"), "/tiles/large")
	f.checkRetry(withHeader(put("/tiles/copy", ""), "x-amz-copy-source", "tiles/source"), remove("/tiles/copy"), "/tiles/copy")
	f.checkRetry(withHeader(put("/tiles/moved", ""), "x-amz-copy-source", "tiles/source"), remove("/tiles/source"), "/tiles/moved")

	entries := "<Object><Key>batch</Key><ETag>" + etag + "</ETag></Object>" + strings.Repeat("<Object><Key>batch</Key></Object>", 2)
	f.checkRetry(sdkCall{method: "POST", target: "/tiles?delete", body: "<Delete>" + entries + "</Delete>"}, put("/tiles/batch", "later"), "/tiles/batch")

	archive := put("/tiles/tar/?extract=tar", encodeVersions(t, "1", large, "2", "last"))
	f.checkRetry(archive, remove("/tiles/tar/k"), "/tiles/tar/k")
	archive.body = encodeVersions(t, "0", large, "2", "other")
	f.requireSuccess(archive, 1)
	if stored := f.sendAttempt(sdkCall{method: "GET", target: "/tiles/tar/k"}, 0); !strings.HasSuffix(stored, " other") {
		t.Errorf("GET returned %.100q, expected the last member of the second archive", stored)
	}

	upload := f.createUpload("/tiles/parts")
	f.checkRetry(put(upload+"&partNumber=1", "first"), put(upload+"&partNumber=1", "old"), upload)
	document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	f.checkRetry(sdkCall{method: "POST", target: upload, body: document}, remove("/tiles/parts"), "/tiles/parts")
	f.checkRetry(sdkCall{method: "POST", target: "/tiles/opened?uploads"}, remove("/tiles/opened"), "/tiles?uploads")

	f.checkRetry(put("/second", ""), remove("/second"), "/second")
	f.requireSuccess(put("/second", ""), 0)
	f.checkRetry(remove("/second"), put("/second", ""), "/second")

	f.checkRetriesAfterLaterRefusals()
	f.checkForkedCalls()
	f.checkCRTRetry()
	f.checkUnmarkedCalls()
	f.checkHeldResponse()
}
