package replication

import (
	"fmt"
	"slices"
)

// StagingCode is the widest code that a node uses for the payloads that it proposes. Its value is the
// data fragment count, and 0 selects the default.
type StagingCode int

var stagingCodeNames = [maxDataCount + 1]string{1: "copies", 2: "2+2", 3: "3+2"}

func (c StagingCode) String() string { return stagingCodeNames[c] }

// MarshalText implements encoding.TextMarshaler.
func (c StagingCode) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *StagingCode) UnmarshalText(text []byte) error {
	index := slices.Index(stagingCodeNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("staging code %q must be 3+2, 2+2 or copies", text)
	}
	*c = StagingCode(index)
	return nil
}
