package device

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type countingFile struct {
	vfs.File
	readCount int
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestReadaheadMergesSequentialReadsAndServesAnyOther(t *testing.T) {
	const blockSize = 4000
	content, path := make([]byte, 10*readaheadSize+1), filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	opened, err := vfs.Default.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	counted := &countingFile{File: opened}
	file := newReadaheadFile(counted)
	defer file.Close()
	checkRead := func(offset, length int) {
		buffer, expected := make([]byte, length), content[offset:min(offset+length, len(content))]
		size, err := file.ReadAt(buffer, int64(offset))
		if !bytes.Equal(buffer[:size], expected) || errors.Is(err, io.EOF) != (size < length) {
			t.Fatalf("read of %d bytes at %d returned %d bytes and error %v; expected the file's %d", length, offset, size, err, len(expected))
		}
	}
	for offset := 0; offset < len(content); offset += blockSize {
		checkRead(offset, blockSize)
	}
	if counted.readCount > 12 {
		t.Errorf("a scan of 10 buffers made %d reads", counted.readCount)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		checkRead(random.IntN(len(content)+1), random.IntN(2*readaheadSize))
	}
}
