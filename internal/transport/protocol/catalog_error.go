package protocol

import (
	"errors"
	"strings"
)

// catalogOverloadMessageStart marks a StatusOverloaded as that of a catalog shard.
const catalogOverloadMessageStart = "the catalog is overloaded"

// NewCatalogError returns the refusal of a write whose call to a catalog shard has failed with cause. Of the status
// of cause it keeps only StatusOverloaded, because the others would be taken for the outcome of the write.
func NewCatalogError(operation string, cause error) *Error {
	if failure, hasStatus := errors.AsType[*Error](cause); hasStatus && failure.Status == StatusOverloaded {
		return NewError(StatusOverloaded, "%s: %s: %v", catalogOverloadMessageStart, operation, cause)
	}
	return NewError(StatusUnavailable, "%s: %v", operation, cause)
}

// IsCatalogOverload reports whether the header is that of a NewCatalogError with StatusOverloaded.
func (h *Header) IsCatalogOverload() bool {
	return h.Status == StatusOverloaded && strings.HasPrefix(h.Message, catalogOverloadMessageStart)
}
