package s3client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
)

func TestBodiesAreSentAloneWhileTheLinkIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter linkLimiter
		requireAlone := func(duration time.Duration, failure error, expected bool) {
			t.Helper()
			var attempt sync.WaitGroup
			attempt.Go(func() {
				_, _ = sendBody(&limiter, 8<<20, func() (any, error) {
					time.Sleep(duration)
					return nil, failure
				})
			})
			synctest.Wait()
			isShared := limiter.mutex.TryRLock()
			if isShared {
				limiter.mutex.RUnlock()
			}
			if attempt.Wait(); isShared == expected {
				t.Errorf("a body of %v shares the link: %t, expected %t", duration, isShared, !expected)
			}
		}
		requireAlone(time.Minute, nil, false)
		requireAlone(time.Minute, &smithy.GenericAPIError{Code: "RequestTimeout"}, false)
		requireAlone(time.Minute, nil, true)
		requireAlone(time.Second, nil, true)
		requireAlone(time.Second, nil, false)
	})
}
