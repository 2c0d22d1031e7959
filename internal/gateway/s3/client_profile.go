package s3

import (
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
}

// newPresignedProfile describes a proxy or a browser that resends a presigned request once. The holder of the URL may also
// use it again, without any retry of its own.
func newPresignedProfile(signatureHash uint32) *retryProfile {
	return &retryProfile{product: strconv.FormatUint(uint64(signatureHash), 10), maxAttemptCount: 2, needsFailure: true}
}

// unmarkedProfiles are the clients that do not number their attempts.
var unmarkedProfiles = []retryProfile{
	// The CRT transfer client of the AWS CLI names both products.
	{product: "CRTS3NativeClient/", maxAttemptCount: 6, retryDelay: 2 * time.Second, proxiedRetryDelay: 2 * time.Second},
	{product: "aws-cli/", maxAttemptCount: 3, retryDelay: protocol.MaxUnmarkedRetryDelay, proxiedRetryDelay: 2 * time.Second},
	// The count is that of s5cmd.
	{product: "aws-sdk-go/1", maxAttemptCount: 11},
	// Each put has ten attempts with IDs of their own, in each of three passes.
	{product: "rclone/", maxAttemptCount: 30},
}

// forkUnsafeProducts draw their IDs from a generator whose state a forked process inherits.
var forkUnsafeProducts = []string{"aws-sdk-cpp/", "aws-sdk-rust/"}

// findRetryProfile returns nil for a client that has unique IDs, or is not known to retry. attempt is amz-sdk-request.
func findRetryProfile(userAgent, sdkID, attempt string) *retryProfile {
	if sdkID == "" || hasAttemptField(attempt, "max=1") {
		for index := range unmarkedProfiles {
			if strings.Contains(userAgent, unmarkedProfiles[index].product) {
				return &unmarkedProfiles[index]
			}
		}
	}
	for _, product := range forkUnsafeProducts {
		if sdkID != "" && strings.Contains(userAgent, product) {
			return &retryProfile{product: product}
		}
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
