package s3

import (
	"encoding/binary"
	"time"
)

// recordTracker follows the framing of TLS input. A record is decrypted only once it is complete, but the head of a
// request may be in its first segment.
type recordTracker struct {
	header [5]byte
	// headerLength is 0 between records. remainingSize is valid once header is complete.
	headerLength, remainingSize int
	// startedAfter bounds the arrival of the current record's first byte.
	startedAfter time.Duration
}

// addInput takes input that arrived after earliest, and returns that bound for the start of its first record.
func (t *recordTracker) addInput(input []byte, earliest time.Duration) time.Duration {
	result := earliest
	if t.headerLength > 0 {
		result = min(earliest, t.startedAfter)
	}
	for len(input) > 0 {
		if t.headerLength == 0 {
			t.startedAfter = earliest
		}
		if t.headerLength < len(t.header) {
			size := copy(t.header[t.headerLength:], input)
			t.headerLength, input = t.headerLength+size, input[size:]
			t.remainingSize = int(binary.BigEndian.Uint16(t.header[3:]))
		}
		size := min(len(input), t.remainingSize)
		if t.remainingSize, input = t.remainingSize-size, input[size:]; t.headerLength == len(t.header) && t.remainingSize == 0 {
			t.headerLength = 0
		}
	}
	return result
}
