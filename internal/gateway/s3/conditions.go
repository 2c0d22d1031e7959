package s3

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
)

// readConditions holds the values of the conditional headers of a read.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

func (r *request) getReadConditions() readConditions {
	return readConditions{
		ifMatch: r.Headers.Get("if-match"), ifNoneMatch: r.Headers.Get("if-none-match"),
		ifModifiedSince: r.Headers.Get("if-modified-since"), ifUnmodifiedSince: r.Headers.Get("if-unmodified-since"),
	}
}

func (c readConditions) isRevalidation() bool { return c.ifNoneMatch != "" || c.ifModifiedSince != "" }

// evaluate returns 200, 304 or 412, with the precedence of RFC 9110, section 13.2.2.
func (c readConditions) evaluate(info *client.Info) int {
	if c.ifMatch != "" {
		if !matchesETag(c.ifMatch, info) {
			return http.StatusPreconditionFailed
		}
	} else if isModified, isValid := isModifiedSince(c.ifUnmodifiedSince, info); isValid && isModified {
		return http.StatusPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		if matchesETag(strings.ReplaceAll(c.ifNoneMatch, "W/", ""), info) {
			return http.StatusNotModified
		}
	} else if isModified, isValid := isModifiedSince(c.ifModifiedSince, info); isValid && !isModified {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// getModificationLimit returns the last time in Unix milliseconds that passes ifUnmodifiedSince, or 0 if evaluate ignores that.
func (c readConditions) getModificationLimit() int64 {
	limit, err := http.ParseTime(c.ifUnmodifiedSince)
	if err != nil || c.ifMatch != "" {
		return 0
	}
	return limit.Add(time.Second).UnixMilli() - 1
}

func matchesETag(list string, info *client.Info) bool {
	for text := range strings.SplitSeq(list, ",") {
		if digest, partCount, isValid := parseETag(text); isValid && digest == info.MD5 && partCount == info.GetPartCount() {
			return true
		}
	}
	return list == "*"
}

// matchesIfRange reports whether validator is the ETag or exactly the modification time of info.
func matchesIfRange(validator string, info *client.Info) bool {
	if date, err := http.ParseTime(validator); err == nil {
		return date.Unix() == info.ModifiedAt.Unix()
	}
	return validator != "*" && matchesETag(validator, info)
}

func isModifiedSince(date string, info *client.Info) (isModified, isValid bool) {
	if date == "" {
		return false, false
	}
	limit, err := http.ParseTime(date)
	return info.ModifiedAt.Unix() > limit.Unix(), err == nil
}

// parseWriteCondition returns the precondition of a put, a copy or a delete.
func (r *request) parseWriteCondition() (condition client.Condition, err error) {
	if ifMatch, isPresent := r.Headers.Lookup("if-match"); isPresent {
		condition, err = r.checkIfMatch(r.key, ifMatch)
	}
	switch ifNoneMatch := r.Headers.Get("if-none-match"); {
	case r.Headers.Has("if-unmodified-since"):
		return condition, newNotImplemented("If-Unmodified-Since on a write")
	case r.Headers.Has("content-range"):
		return condition, newNotImplemented("writing a range")
	case ifNoneMatch == "*" && r.Method != http.MethodDelete:
		condition.IfAbsent = true
	case ifNoneMatch != "":
		return condition, newNotImplemented("If-None-Match on a write, other than * on a PUT,")
	}
	return condition, err
}

// checkIfMatch returns the condition for the ETag text of key. A shard compares only the MD5, so it compares the part count itself.
// It leaves a different MD5 to a shard that can tell whether an earlier copy of the request has caused it.
func (r *request) checkIfMatch(key, text string) (client.Condition, error) {
	if text == "*" || strings.Contains(text, ",") {
		return client.Condition{}, newNotImplemented("If-Match on a write, other than one ETag,")
	}
	digest, _, isValid := parseETag(text)
	if !isValid {
		return client.Condition{}, errPreconditionFailed
	}
	info, err := r.server.store.Head(r.connection.ctx, r.bucket, key)
	switch isLeftToShard := router.GetWriteOptions(r.connection.ctx).IsCopyDetectable(); {
	case errors.Is(err, client.ErrNotFound) && isLeftToShard:
		err = nil
	case err == nil && !matchesETag(text, &info) && (info.MD5 == digest || !isLeftToShard):
		err = errPreconditionFailed
	}
	return client.Condition{IfMD5: &digest}, err
}

// parseRange applies a Range header to a tile of size bytes. It returns 206 and the selected
// bytes, 416, or 200 and all bytes if the header is absent, malformed or has several ranges.
func parseRange(header string, size int) (start, end, status int) {
	specification, isBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasSeparator := strings.Cut(specification, "-")
	if !isBytes || !hasSeparator {
		return 0, size, http.StatusOK
	}
	first, hasFirst := parseOffset(firstText, size)
	last, hasLast := parseOffset(lastText, size)
	switch {
	case firstText == "" && hasLast && size == 0 && strings.Trim(lastText, "0") != "":
		return 0, 0, http.StatusOK // The range is satisfiable, but no Content-Range describes it.
	case firstText == "" && hasLast:
		start, end = size-last, size
	case hasFirst && lastText == "":
		start, end = first, size
	case hasFirst && hasLast && first <= last:
		start, end = first, min(last+1, size)
	default:
		return 0, size, http.StatusOK
	}
	if start == end {
		return 0, 0, http.StatusRequestedRangeNotSatisfiable
	}
	return start, end, http.StatusPartialContent
}

// parseOffset parses a decimal number and clamps it to size.
func parseOffset(text string, size int) (offset int, isValid bool) {
	value, err := strconv.ParseUint(text, 10, 64)
	return int(min(value, uint64(size))), err == nil
}
