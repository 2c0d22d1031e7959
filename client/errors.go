package client

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var (
	errWrongShard = newRefusal(ErrUnavailable, "the cluster map is out of date")
	errCannotSeal = newRefusal(ErrUnavailable, "no stripe can be written")
	errLarge      = fmt.Errorf("%w: %w; stream it with OpenRange", ErrInvalid, ErrLargeObject)
)

func newRefusal(cause error, message string) error {
	return fmt.Errorf("%w: %w: %s", ErrRefused, cause, message)
}

func newNoSuchBucketError(bucket string) error {
	return fmt.Errorf("%w: %q", ErrNoSuchBucket, tile.GetOwnerBucket(bucket))
}

func newMalformedResponseError(shard clustermap.ShardID) error {
	return newRefusal(ErrUnavailable, fmt.Sprintf("shard %d sent a malformed response", shard))
}

// convertError maps an error of the router or of a map source to the errors of this package.
func convertError(err error) error {
	if err == nil || errors.Is(err, ErrUnknownOutcome) || errors.Is(err, router.ErrNotApplied) || errors.Is(err, router.ErrWriteTooLarge) ||
		errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	failure := &protocol.Error{Status: protocol.StatusUnavailable, Message: err.Error()}
	if !errors.As(err, &failure) && errors.Is(err, rpc.ErrDenied) {
		failure.Status = protocol.StatusDenied
	}
	switch failure.Status {
	case protocol.StatusWrongShard:
		return errWrongShard
	case protocol.StatusCannotSeal:
		return errCannotSeal
	case protocol.StatusInvalid:
		return fmt.Errorf("%w: %s", ErrInvalid, failure.Message)
	case protocol.StatusDenied:
		return denial(failure.Message)
	case protocol.StatusFull:
		return newRefusal(ErrFull, failure.Message)
	case protocol.StatusRateLimited:
		return newRefusal(ErrRateLimited, failure.Message)
	case protocol.StatusOverloaded, protocol.StatusDelayed:
		return newRefusal(ErrOverloaded, failure.Message)
	default:
		return newRefusal(ErrUnavailable, failure.Message)
	}
}

// errorCollector keeps the first error of concurrent tasks, or an ErrUnknownOutcome if any.
type errorCollector struct {
	mutex sync.Mutex
	err   error
}

func (c *errorCollector) addError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil || errors.Is(err, ErrUnknownOutcome) {
		c.err = err
	}
}

func (c *errorCollector) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

func validateBucketName(name string) error {
	if !bucketNamePattern.MatchString(name) {
		return fmt.Errorf("%w: bucket name %.80q must be 3 to 63 lowercase letters, digits, dots and hyphens, and start and end with a letter or digit", ErrInvalid, name)
	}
	if _, err := netip.ParseAddr(name); err == nil || strings.Contains(name, "..") {
		return fmt.Errorf("%w: bucket name %q must not be an IP address or contain adjacent dots", ErrInvalid, name)
	}
	return nil
}

func validateKey(bucket, key string) error {
	if key == "" || len(key) > tile.GetMaxKeyLength(bucket) {
		return fmt.Errorf("%w: key has %d bytes, expected 1 to %d", ErrInvalid, len(key), tile.MaxKeyLength)
	}
	return nil
}

func validatePrefix(bucket, prefix string) error {
	if len(prefix) > tile.GetMaxKeyLength(bucket) {
		return fmt.Errorf("%w: prefix has %d bytes, expected at most %d", ErrInvalid, len(prefix), tile.MaxKeyLength)
	}
	return nil
}
