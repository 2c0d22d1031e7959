package protocol

import (
	"strings"

	"stripeseal/internal/cluster/clustermap"
)

// quotaMessageStart marks a StatusDenied as that of a quota. Earlier clients know no other status for it.
const quotaMessageStart = "quota exceeded"

// NewQuotaError returns the StatusDenied of a put to a bucket that has reached its quota.
func NewQuotaError(bucket string, quota clustermap.Quota) *Error {
	return NewError(StatusDenied, "%s: bucket %q may hold %v", quotaMessageStart, bucket, quota)
}

// IsQuotaMessage reports whether message is that of NewQuotaError.
func IsQuotaMessage(message string) bool { return strings.HasPrefix(message, quotaMessageStart) }
