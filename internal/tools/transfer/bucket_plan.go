package transfer

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3client"
)

// This file has the decisions of a bucket import, without I/O.

// sourceETagName is the metadata that keeps the source's ETag, if the copy has a different one.
const sourceETagName = "stripeseal-source-etag"

var errNewer = errors.New("the destination has a different version that may be newer; --overwrite-newer replaces it")

// errDatedAhead accompanies errNewer while the source's time is in the future, and so shows no order.
var errDatedAhead = errors.New("the source's version is dated in the future")

// isKeptAsNewer reports whether no later attempt would copy the tile either.
func isKeptAsNewer(err error) bool { return errors.Is(err, errNewer) && !errors.Is(err, errDatedAhead) }

func newNewerError(listed s3client.Entry, now time.Time) error {
	if listed.ModifiedAt.After(now) {
		return fmt.Errorf("%w (%w)", errNewer, errDatedAhead)
	}
	return errNewer
}

// objectCopy is the copy of one version of an object.
type objectCopy struct {
	listed s3client.Entry
	key    string
	// condition holds while the destination has the content that it had when the copy was planned.
	condition client.Condition
	// replacedAt is the modification time of that content, if there was any.
	replacedAt time.Time
	// restored is the attributes of an unreadable tile that gets only its content back, or nil.
	restored *client.Attributes
	// isUnchanged means that the write has kept an equal tile, because of a legal hold or a create-only credential.
	isUnchanged bool
	// hasOtherAttributes is the result of compareFutureAttributes.
	hasOtherAttributes bool
	completesNoSlide   bool
	// hasContent means that the destination has the content already, with another time or other attributes.
	hasContent bool
}

func (c *objectCopy) getModifiedAt() time.Time {
	if c.restored != nil {
		return c.replacedAt
	}
	return c.listed.ModifiedAt
}

func (c *objectCopy) getAttributes(source *s3client.Headers) client.Attributes {
	return *cmp.Or(c.restored, &source.Attributes)
}

type copyDecision int

const (
	decisionCopy copyDecision = iota
	decisionCurrent
	decisionExpired
	decisionNewer
)

// copyPolicy decides what is copied.
type copyPolicy struct {
	overwritesNewer bool
	// hasRetention means that the destination dates each copy by its arrival.
	hasRetention bool
	retention    time.Duration
	// failoverCopiedUntil, unless zero, means that the destination followed the source until this time, and has failed over.
	failoverCopiedUntil time.Time
	// sourceFailover is zero unless the source followed the destination, and has failed over.
	sourceFailover clustermap.Failover
	// bucket, lifecycle and holds are those of the destination.
	bucket    string
	lifecycle []client.LifecycleRule
	holds     *clustermap.LegalHolds
}

// decideCopy compares a listed object with existing, which is nil if the destination lacks its key.
func (p copyPolicy) decideCopy(planned objectCopy, existing *client.Info, now time.Time) copyDecision {
	listed := planned.listed
	// A tile without an MD5 has lost its content, and its time is only an upper bound. Another size shows another version.
	if existing != nil && (existing.MD5 != tile.LostMD5 || existing.Size != listed.Size) {
		// Neither a time in the future nor the same whole second shows that the source's version is the later one.
		order, isInFuture := listed.CompareTime(existing.ModifiedAt), listed.ModifiedAt.After(now)
		// A restore after a failover gives a later change an earlier time.
		wasCopied := listed.ModifiedAt.Before(p.failoverCopiedUntil)
		isProtected := !p.overwritesNewer && (order < 0 || wasCopied || isInFuture || order == 0 && listed.ModifiedAt.Nanosecond() == 0)
		switch {
		// Without an ETag, only an equal time shows that the content is the same.
		case hasContent(existing, listed) && !planned.hasOtherAttributes && (order == 0 || (isProtected || isInFuture || hasTruncatedTime(existing, listed) || p.hasRetention && order < 0 || p.mayBeRedated(listed, existing)) && listed.ETag != ""):
			return decisionCurrent
		case isProtected:
			return decisionNewer
		}
	}
	// Every run would copy such a tile again, for the rule to delete it.
	if !p.isRetained(listed.ModifiedAt, now) && p.holds.Find(p.bucket, planned.key) == nil && p.isExpired(planned.key, listed.ModifiedAt, now) {
		return decisionExpired
	}
	return decisionCopy
}

// mayBeRedated reports whether the times of a failback may differ only because a retention has dated a copy by its arrival.
func (p copyPolicy) mayBeRedated(listed s3client.Entry, existing *client.Info) bool {
	order := listed.CompareTime(existing.ModifiedAt)
	return listed.ModifiedAt.Before(p.sourceFailover.At) && (order > 0 && p.sourceFailover.HasRetention || order < 0 && p.hasRetention)
}

func (p copyPolicy) isRetained(modifiedAt, now time.Time) bool {
	return p.hasRetention && now.Sub(modifiedAt) < p.retention
}

func (p copyPolicy) isExpired(key string, modifiedAt, now time.Time) bool {
	return clustermap.IsExpired(clustermap.ListExpiries(p.lifecycle, key, now), key, modifiedAt)
}

func hasContent(existing *client.Info, listed s3client.Entry) bool {
	return existing.Size == listed.Size &&
		(formatETag(existing.MD5, existing.GetPartCount()) == strings.ToLower(listed.ETag) || existing.Attributes.Metadata[sourceETagName] == listed.ETag)
}

func formatETag(digest [md5.Size]byte, partCount int) string {
	if partCount == 0 {
		return hex.EncodeToString(digest[:])
	}
	return fmt.Sprintf("%x-%d", digest, partCount)
}

// parseETag reports whether etag has the form of an MD5, or with partCount above 0 that of a multipart upload.
func parseETag(etag string) (partCount int, isMD5 bool) {
	digestText, countText, isMultipart := strings.Cut(etag, "-")
	if digest, err := hex.DecodeString(digestText); err != nil || len(digest) != md5.Size {
		return 0, false
	}
	if !isMultipart {
		return 0, true
	}
	partCount, err := strconv.Atoi(countText)
	if err != nil || partCount < 1 || partCount > client.MaxPartCount {
		return 0, false
	}
	return partCount, true
}

// verifyETag compares the ETag that the copy will have with the listed one. If they differ because the listed
// one is opaque, it records that one in headers, so that a later run recognizes the version.
func verifyETag(listed s3client.Entry, headers *s3client.Headers, digest [md5.Size]byte, partCount int, hasOpaqueETags bool) (isVerified bool, err error) {
	etag := formatETag(digest, partCount)
	if strings.EqualFold(etag, listed.ETag) {
		return true, nil
	}
	listedPartCount, isMD5 := parseETag(listed.ETag)
	if isMD5 && listedPartCount == partCount && !headers.IsEncrypted && !hasOpaqueETags {
		return false, fmt.Errorf("%w: the content has the MD5 %s, and the ETag is %s; if the source's ETags are no MD5s, pass --opaque-etags", s3client.ErrMismatch, etag, listed.ETag)
	}
	if listed.ETag != "" {
		headers.SetMetadata(sourceETagName, listed.ETag)
	}
	if listedPartCount != partCount && strings.Contains(headers.Attributes.ChecksumAlgorithm, "-") {
		// A composite checksum describes parts that the copy does not have.
		headers.Attributes.ChecksumAlgorithm, headers.Attributes.Checksum = "", nil
	}
	return false, nil
}
