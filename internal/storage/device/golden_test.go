package device

import (
	"bytes"
	"testing"

	"stripeseal/internal/testing/golden"
)

func TestGoldenSmallFile(t *testing.T) {
	golden.Check(t, "small-file", bytes.TrimRight(encodeSmallFile([]byte("content")), "\x00"))
}
