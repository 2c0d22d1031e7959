package replication

import (
	"fmt"
	"slices"

	"stripeseal/internal/storage/journal"
)

// StagingCode is the widest code that a node uses for the payloads that it proposes. Its value is the
// data fragment count. With 0, the node chooses the code that writes the fewest bytes for each payload.
type StagingCode int

var stagingCodeNames = [maxDataCount + 1]string{"auto", "copies", "2+2", "3+2"}

func (c StagingCode) String() string { return stagingCodeNames[c] }

// MarshalText implements encoding.TextMarshaler.
func (c StagingCode) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *StagingCode) UnmarshalText(text []byte) error {
	index := slices.Index(stagingCodeNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("staging code %q must be auto, 3+2, 2+2 or copies", text)
	}
	*c = StagingCode(index)
	return nil
}

// logRecordOverhead is the typical size of a log record without its command.
const logRecordOverhead = 32

// chooseDataCount returns the widest data fragment count for a proposal. A fragment that shares its frame with no other
// pays for whole blocks, so at low rates fewer and larger ones can cost less. The leader's usage stands for all voters.
// See journal/decisions/staging-code-by-size.md.
func (c StagingCode) chooseDataCount(commandSize, payloadSize int, usage journal.Usage) (chosen int) {
	if c != 0 {
		return int(c)
	}
	var leastSize float64
	for dataCount := maxDataCount; dataCount >= 1; dataCount-- {
		partSize := newFragmentTag(dataCount, 0).getSize(payloadSize)
		padding := usage.LonePayloadShare * float64(journal.GetLonePadding(logRecordOverhead+commandSize+partSize))
		if size := float64(dataCount+toleratedFailureCount) * (float64(partSize) + padding); chosen == 0 || size < leastSize {
			chosen, leastSize = dataCount, size
		}
	}
	return chosen
}
