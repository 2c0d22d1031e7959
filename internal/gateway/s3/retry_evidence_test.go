package s3_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
)

// These checks share the cluster of TestSDKRetryOfEachKindOfWriteGetsItsFirstResponse.

func (f retryFixture) requireStatus(expected string, call sdkCall, attempt int) {
	f.Helper()
	if response := f.sendAttempt(call, attempt); !strings.HasPrefix(response, expected) {
		f.Errorf("attempt %d of %s %s returned %.300q, expected %s", attempt, call.method, call.target, response, expected)
	}
}

func (f retryFixture) requireReadStatus(expected, target string) {
	f.Helper()
	f.requireStatus(expected, sdkCall{method: "GET", target: target}, 0)
}

// checkRetriesAfterLaterRefusals changes, after each first attempt, what a step before its commit reads.
func (f retryFixture) checkRetriesAfterLaterRefusals() {
	large := strings.Repeat("y", 2<<20)
	f.requireSuccess(newPutCall("/limited", ""), 0)
	f.requireSuccess(newPutCall("/tiles/large-source", large), 0)
	open, completed := f.createUpload("/limited/open"), f.createUpload("/limited/completed")
	calls := []sdkCall{
		newPutCall("/limited/large", large),
		newPutCall("/limited/copy", "").withHeader("x-amz-copy-source", "tiles/large-source"),
		newPutCall("/limited/tar/?extract=tar", encodeVersions(f.T, large)),
		newPutCall(open+"&partNumber=1", large),
		newPutCall(open+"&partNumber=2", "").withHeader("x-amz-copy-source", "tiles/large-source"),
		newPutCall(completed+"&partNumber=1", large),
	}
	var responses []string
	for _, call := range calls {
		responses = append(responses, f.requireSuccess(call, 1))
	}
	document := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(large)))
	f.requireSuccess(sdkCall{method: "POST", target: completed, body: document}, 0)
	store, err := client.Dial(f.Context(), f.cluster.GetClientConfig())
	if err != nil {
		f.Fatal(err)
	}
	defer store.Close()
	if err = store.SetBucketSettings(f.Context(), "limited", client.BucketSettings{QuotaTileCount: new(int64(1))}); err == nil {
		err = clustertest.RetryUntil(time.Now().Add(time.Minute), func() error {
			if response := f.sendAttempt(newPutCall("/limited/probe", large), 0); !strings.HasPrefix(response, "403") {
				return fmt.Errorf("a put returned %.100q, expected 403", response)
			}
			return nil
		})
	}
	if err != nil {
		f.Fatal(err)
	}
	for _, later := range []sdkCall{newDeleteCall("/limited/large"), newDeleteCall("/tiles/large-source")} {
		f.requireSuccess(later, 0)
		for index, call := range calls {
			f.requireStatus(responses[index], call, 2)
		}
	}
	f.requireReadStatus("404", "/limited/large")
}

// checkForkedCalls repeats one ID in first attempts, which may have the same bytes.
func (f retryFixture) checkForkedCalls() {
	fromFork := func(call sdkCall) sdkCall { return call.withHeader("user-agent", "aws-sdk-cpp/1.11.747") }
	const target = "/tiles/forked"
	for _, content := range []string{"same", "same", "other"} {
		f.requireSuccess(fromFork(newPutCall(target, content)), 1)
		f.requireReadStatus(fmt.Sprintf(`200 "%x"`, md5.Sum([]byte(content))), target)
		f.requireSuccess(fromFork(newDeleteCall(target)), 1)
		f.requireReadStatus("404", target)
	}
	// This may be the retry of a third call, so it can neither succeed without effect nor be applied.
	f.requireStatus("500", fromFork(newPutCall(target, "same")), 2)
	f.requireReadStatus("404", target)
	f.requireSuccess(fromFork(newPutCall(target, "new")), 2)
	creation := fromFork(sdkCall{method: "POST", target: target + "?uploads"})
	if first := f.requireSuccess(creation, 1); f.requireSuccess(creation, 2) == first {
		f.Errorf("two calls may share the upload of %q", first)
	}
}

// checkCRTRetry repeats "attempt=1" with a later signature, as the CRT transfer client of boto3 does.
func (f retryFixture) checkCRTRetry() {
	call := newPutCall("/tiles/crt", "first").withHeader("user-agent", "Botocore/1.43.107 md/awscrt#0.31.2 CRTS3NativeClient/0.1.x")
	first := f.requireSuccess(call, 1)
	f.requireSuccess(newDeleteCall(call.target), 0)
	time.Sleep(time.Second)
	f.requireStatus(first, call, 1)
	f.requireReadStatus("404", call.target)
}

// startProcess returns a fixture with a connection of its own.
func (f retryFixture) startProcess() retryFixture {
	transport := &http.Transport{MaxConnsPerHost: 1}
	f.Cleanup(transport.CloseIdleConnections)
	return retryFixture{f.T, f.cluster, &http.Client{Transport: transport}}
}

// checkUnmarkedCalls sends the requests of the AWS CLI, each of whose processes has its own connections.
func (f retryFixture) checkUnmarkedCalls() {
	fromCLI := func(call sdkCall) sdkCall { return call.withHeader("user-agent", "aws-cli/2.34.24") }
	batchDelete := sdkCall{method: "POST", target: "/tiles?delete", body: "<Delete><Object><Key>cli-batch</Key></Object></Delete>"}
	for _, test := range []struct {
		target      string
		call, later sdkCall
		// The key has laterStatus until a second call, which gets secondStatus.
		laterStatus, secondStatus string
	}{
		{"/tiles/cli-put", newPutCall("/tiles/cli-put", "first"), newDeleteCall("/tiles/cli-put"), "404", "200"},
		{"/tiles/cli-delete", newDeleteCall("/tiles/cli-delete"), newPutCall("/tiles/cli-delete", "later"), "200", "204"},
		{"/tiles/cli-batch", batchDelete, newPutCall("/tiles/cli-batch", "later"), "200", "200"},
		{"/tiles/cli-new", newPutCall("/tiles/cli-new", "first").withHeader("if-none-match", "*"), newDeleteCall("/tiles/cli-other"), "200", "412"},
	} {
		call := fromCLI(test.call)
		f.startProcess().requireSuccess(call, 0)
		f.requireSuccess(test.later, 0)
		second := f.startProcess()
		for range 2 {
			second.requireStatus("500", call, 0)
			f.requireReadStatus(test.laterStatus, test.target)
		}
		second.requireStatus(test.secondStatus, call, 0)
	}
	// A further request on its connection shows that a response has arrived.
	process, call := f.startProcess(), fromCLI(newPutCall("/tiles/cli-confirmed", "same"))
	process.requireSuccess(call, 0)
	process.requireSuccess(newDeleteCall(call.target), 0)
	f.startProcess().requireSuccess(call, 0)
}

// checkHeldResponse leaves the connection of s5cmd's call idle, as a load balancer does that cannot reach its caller.
func (f retryFixture) checkHeldResponse() {
	call := newDeleteCall("/tiles/held").withHeader("user-agent", "aws-sdk-go/1.44.298")
	first := f.startProcess()
	first.requireReadStatus("200", "/_stripeseal/ready")
	first.requireSuccess(call, 0)
	f.requireSuccess(newPutCall(call.target, "later"), 0)
	f.startProcess().requireStatus("500", call, 0)
	f.requireReadStatus("200", call.target)
}
