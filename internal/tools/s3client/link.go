package s3client

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"
)

const (
	minLimitedBodySize = 1 << 20
	// minSharedRate is the bytes per second from which several bodies all stay well above a gateway's minimum of 32 KiB.
	minSharedRate = 1 << 20
)

// linkErrorCodes have the status 400, and mean that the body of a request was stalled, truncated or damaged.
var linkErrorCodes = []string{"RequestTimeout", "IncompleteBody", "XAmzContentSHA256Mismatch", "BadDigest"}

func isLinkError(err error) bool {
	failure, hasCode := errors.AsType[smithy.APIError](err)
	return hasCode && slices.Contains(linkErrorCodes, failure.ErrorCode()) || getStatusCode(err) == http.StatusRequestTimeout
}

// linkLimiter sends large bodies one at a time from the failure of one until another has been fast. TCP divides a slow link so
// unevenly that one of several requests would time out again.
type linkLimiter struct {
	mutex  sync.RWMutex
	isSlow atomic.Bool
}

// sendBody makes one attempt with a body of size bytes.
func sendBody[Output any](limiter *linkLimiter, size int, send func() (Output, error)) (Output, error) {
	if size < minLimitedBodySize {
		return send()
	}
	lock, isAlone := limiter.mutex.RLocker(), limiter.isSlow.Load()
	if isAlone {
		lock = &limiter.mutex
	}
	lock.Lock()
	defer lock.Unlock()
	start := time.Now()
	output, err := send()
	if err != nil && (isLinkError(err) || getStatusCode(err) == 0) {
		limiter.isSlow.Store(true)
	} else if err == nil && isAlone && time.Since(start).Seconds()*minSharedRate < float64(size) {
		limiter.isSlow.Store(false)
	}
	return output, err
}
