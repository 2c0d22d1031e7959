package clustermap

import (
	"fmt"
	"unicode/utf8"
)

// MaxIdentityLength limits the owner of a credential and the subject of a token, in bytes.
const MaxIdentityLength = 256

// ValidateIdentity checks an owner or a subject. field names it in the error.
func ValidateIdentity(field, identity string) error {
	if len(identity) > MaxIdentityLength {
		return fmt.Errorf("the %s has %d bytes; the limit is %d", field, len(identity), MaxIdentityLength)
	}
	if !utf8.ValidString(identity) {
		return fmt.Errorf("the %s is not valid UTF-8", field)
	}
	return nil
}
