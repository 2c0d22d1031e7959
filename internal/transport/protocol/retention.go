package protocol

import "fmt"

// NewLockError returns the StatusDenied of a request that would weaken a locked setting.
func NewLockError(format string, arguments ...any) *Error {
	return NewError(StatusDenied, "forbidden by a lock: %s", fmt.Sprintf(format, arguments...))
}
