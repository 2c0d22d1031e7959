package s3

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"stripeseal/internal/transport/protocol"
)

// retryProfile describes a client whose retries have no ID that is unique to their call. Its values are the defaults of
// the versions that test/clients runs.
type retryProfile struct {
	// product is a part of the User-Agent.
	product string
	// maxAttemptCount is protocol.RequestDigest.MaxAttemptCount.
	maxAttemptCount int
	// retryDelay is how long after the orderly close of its connection a caller counts as waiting for a lost response.
	// proxiedRetryDelay applies behind a proxy, which may open a connection for each request. Both are 0 for a client that
	// needs many seconds for all its attempts.
	retryDelay, proxiedRetryDelay time.Duration
	// needsFailure means that a response counts as delivered unless its connection has failed.
	needsFailure bool
	// isUnknown and isCommand are protocol.RequestDigest.HasUnknownClient and IsFromCommand.
	isUnknown, isCommand bool
}

// libraryProducts are the other clients that can retry by themselves. A client that never does would get errors from libraryProfile.
var libraryProducts = []string{"minio-", "object_store/", "GDAL/", "curl/", "aws-sdk-", "Botocore/"}

// libraryProfile describes libraryProducts, whose attempts are unknown. They may open a connection for each call.
var libraryProfile = retryProfile{product: "library", maxAttemptCount: 11, needsFailure: true, isUnknown: true}

// resettingProxyHeader is set by a proxy that has one connection for each caller's, and ends it with a reset.
const resettingProxyHeader = "x-stripeseal-closes-by-reset"

// hasLowerCaseNames detects HAProxy, which resets its idle connections, and by default shows itself in no other way.
// The CRT client itself sends "host".
func (p *retryProfile) hasLowerCaseNames(rawHeaders []byte) bool {
	return bytes.Contains(rawHeaders, []byte("host: ")) && (p.isUnknown || bytes.Contains(rawHeaders, []byte("user-agent: ")))
}

// newResponse returns the record for a response to such a client.
func (p *retryProfile) newResponse(isProxied, isProxyResetting bool) *loggedResponse {
	response := &loggedResponse{retryDelay: p.retryDelay, resetRetryDelay: protocol.MaxUnmarkedRetryDelay, needsFailure: p.needsFailure}
	if isProxied {
		response.retryDelay = p.proxiedRetryDelay
	}
	// A proxy also resets the connections that it no longer needs, and an unknown client may not retry a refusal.
	if isProxyResetting || p.isUnknown {
		response.resetRetryDelay, response.ignoresReset = response.retryDelay, isProxied && !isProxyResetting
	}
	return response
}

// newPresignedProfile describes a proxy or a browser that resends a presigned request once. The holder of the URL may also
// use it again, without any retry of its own.
func newPresignedProfile(signatureHash uint32) *retryProfile {
	return &retryProfile{product: strconv.FormatUint(uint64(signatureHash), 10), maxAttemptCount: 2, needsFailure: true}
}

// crtProduct is the CRT transfer client. It repeats the headers that an SDK has built for the first attempt, with a new signature.
const crtProduct = "CRTS3NativeClient/"

// unmarkedProfiles are the clients that do not number their attempts.
var unmarkedProfiles = []retryProfile{
	// The CRT transfer client of the AWS CLI names both products.
	{product: crtProduct, maxAttemptCount: 6, retryDelay: 2 * time.Second, proxiedRetryDelay: 2 * time.Second, isCommand: true},
	{product: "aws-cli/", maxAttemptCount: 3, retryDelay: 5 * time.Minute, proxiedRetryDelay: 2 * time.Second, isCommand: true},
	// The count is that of s5cmd.
	{product: "aws-sdk-go/1", maxAttemptCount: 11, isCommand: true},
	// Each put has ten attempts with IDs of their own, in each of three passes.
	{product: "rclone/", maxAttemptCount: 30, isCommand: true},
}

// rcloneCommitProfile describes rclone's writes that have IDs, except the steps before a completion. It repeats a failed call
// with a new ID until it gets a response, and in two further passes. It also deletes a key whose content differs after a copy.
var rcloneCommitProfile = retryProfile{product: "rclone/", maxAttemptCount: 4, isCommand: true}

// statusUnknownOutcomeFinal replaces 500 for rcloneCommitProfile. rclone would repeat each pass a hundred times, for ten minutes.
const statusUnknownOutcomeFinal = http.StatusLoopDetected

// forkUnsafeProducts draw their IDs from a generator whose state a forked process inherits.
var forkUnsafeProducts = []string{"aws-sdk-cpp/", "aws-sdk-rust/"}

// findRetryProfile returns nil for a client that has unique IDs, or is not known to retry. attempt is amz-sdk-request.
// isUploadStep means the creation, a part or the abort of an upload.
func findRetryProfile(userAgent, sdkID, attempt string, isUploadStep bool) *retryProfile {
	if sdkID == "" || hasAttemptField(attempt, "max=1") {
		for index := range unmarkedProfiles {
			if strings.Contains(userAgent, unmarkedProfiles[index].product) {
				return &unmarkedProfiles[index]
			}
		}
	}
	if !isUploadStep && strings.Contains(userAgent, rcloneCommitProfile.product) {
		return &rcloneCommitProfile
	}
	for _, product := range forkUnsafeProducts {
		if sdkID != "" && strings.Contains(userAgent, product) {
			return &retryProfile{product: product}
		}
	}
	if sdkID == "" && slices.ContainsFunc(libraryProducts, func(product string) bool { return strings.Contains(userAgent, product) }) {
		return &libraryProfile
	}
	return nil
}

// hasAttemptField parses amz-sdk-request, such as "attempt=1; max=3".
func hasAttemptField(header, expected string) bool {
	for field := range strings.SplitSeq(header, ";") {
		if strings.TrimSpace(field) == expected {
			return true
		}
	}
	return false
}
