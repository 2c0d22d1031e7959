// Package golden compares encodings with the bytes that an earlier build has recorded.
package golden

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// addVariable is the environment variable that lets Check record a missing file. Nothing rewrites one.
const addVariable = "STRIPESEAL_ADD_GOLDEN"

// Check fails the test unless testdata/golden/NAME.hex holds encoded, and returns the bytes of that file.
func Check(t testing.TB, name string, encoded []byte) []byte {
	t.Helper()
	expected := Read(t, name, encoded)
	if !bytes.Equal(encoded, expected) {
		t.Errorf("the encoding of %s has changed; a new format needs a new version, feature level and golden file\ngot      %x\nexpected %x", name, encoded, expected)
	}
	return expected
}

// Read is Check without the comparison, for a format that has several encodings of one value.
func Read(t testing.TB, name string, encoded []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", "golden", name+".hex")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && os.Getenv(addVariable) != "" {
		text = []byte(hex.EncodeToString(encoded) + "\n")
		err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, 0o644))
	}
	if err != nil {
		t.Fatalf("%v; record a new format with %s=1", err, addVariable)
	}
	expected, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return expected
}
