package protocol

import (
	"fmt"
	"strings"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// RetentionCheck is what the leader adds to a Mutation with ProtectionRetention, so that every replica comes to the
// same outcome. Its times are in Unix milliseconds.
type RetentionCheck struct {
	// Cutoff is the least ModifiedAt of a protected tile.
	Cutoff int64
	// GraceTime, unless 0, permits an overwrite if the key was first written less than that from CheckedAt.
	GraceTime, CheckedAt int64
	// EpochTime, unless 0, is clock.Clock.ReadEpochTime. It then dates the first write, and CheckedAt only the last one.
	// It needs feature level 4.
	EpochTime int64
}

// epochTimeFlag in the encoded GraceTime announces EpochTime.
const epochTimeFlag = 1 << 48

func (c *RetentionCheck) append(buffer []byte) []byte {
	if c.GraceTime != 0 && c.EpochTime != 0 {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, c.Cutoff), c.GraceTime|epochTimeFlag)
		return wire.AppendUvarint(wire.AppendUvarint(buffer, c.CheckedAt), c.EpochTime)
	}
	if buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, c.Cutoff), c.GraceTime); c.GraceTime != 0 {
		buffer = wire.AppendUvarint(buffer, c.CheckedAt)
	}
	return buffer
}

func readRetentionCheck(reader *wire.Reader) *RetentionCheck {
	check := &RetentionCheck{Cutoff: int64(reader.Uvarint()), GraceTime: int64(reader.Uvarint())}
	if check.GraceTime != 0 {
		check.CheckedAt = int64(reader.Uvarint())
	}
	if check.GraceTime&epochTimeFlag != 0 {
		check.GraceTime, check.EpochTime = check.GraceTime&^epochTimeFlag, int64(reader.Uvarint())
	}
	return check
}

// retentionMessageStart marks a StatusDenied as that of a retention. Earlier clients know no other status for it.
const retentionMessageStart = "forbidden by the retention"

// NewRetentionError returns the StatusDenied of a delete or an overwrite of a tile that is younger than retention.
func NewRetentionError(bucket string, retention time.Duration) *Error {
	return NewError(StatusDenied, "%s: a tile of the bucket %q cannot be deleted or overwritten before it is %v old",
		retentionMessageStart, bucket, retention)
}

// IsRetentionMessage reports whether message is that of NewRetentionError.
func IsRetentionMessage(message string) bool {
	return strings.HasPrefix(message, retentionMessageStart)
}

// NewLockError returns the StatusDenied of a request that would weaken a locked setting.
func NewLockError(format string, arguments ...any) *Error {
	return NewError(StatusDenied, "forbidden by a lock: %s", fmt.Sprintf(format, arguments...))
}

// shorterPeriodMessageStart marks a StatusDenied as that of BucketSettings.OnlyExtends.
const shorterPeriodMessageStart = "the change would shorten a period"

// IsShorterPeriodMessage reports whether message is the denial of BucketSettings.OnlyExtends.
func IsShorterPeriodMessage(message string) bool {
	return strings.HasPrefix(message, shorterPeriodMessageStart)
}

// CheckConditions returns a StatusDenied unless current meets OnlyExtends and RequiresUnlocked. It leaves a shorter period
// of a locked policy to the check of the lock.
func (s BucketSettings) CheckConditions(current clustermap.DeletionPolicy) error {
	isShorter := func(next *time.Duration, period time.Duration) bool { return next != nil && *next < period }
	switch {
	case current.IsLocked && s.RequiresUnlocked:
		return NewLockError("the bucket is locked, so its mode must stay COMPLIANCE")
	case !current.IsLocked && s.OnlyExtends && (isShorter(s.Retention, current.Retention) || isShorter(s.UndeletePeriod, current.UndeletePeriod)):
		return NewError(StatusDenied, "%s: the retention is %v, and the undelete period %v", shorterPeriodMessageStart, current.Retention, current.UndeletePeriod)
	}
	return nil
}
