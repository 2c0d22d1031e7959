// Package sourcefile reads the local files of an import or an upload.
package sourcefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const (
	// Concurrency is the number of files that one batch has open.
	Concurrency = 4
	// ReservedPrefix starts the names of the files that an export adds.
	ReservedPrefix = ".stripeseal-"
)

// Open opens a file for reading. On Unix, it refuses a symbolic link.
func Open(filePath string) (*os.File, error) {
	return os.OpenFile(filePath, os.O_RDONLY|openFlags, 0)
}

// Read fills content, which has capacity for one more byte, from a file of exactly its length.
func Read(filePath string, content []byte) error {
	file, err := Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := io.ReadAtLeast(file, content[:len(content)+1], max(1, len(content)))
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	if size != len(content) {
		return fmt.Errorf("the size changed from %d bytes since its directory was read", len(content))
	}
	return nil
}

// RunConcurrently calls process for the indexes below count. Each goroutine has a contiguous range,
// so that they mostly work in different directories.
func RunConcurrently(count int, process func(index int)) {
	// Waking a goroutine takes as long as several system calls.
	const minPartLength = 16
	partCount := min(max(count/minPartLength, 1), Concurrency)
	var parts sync.WaitGroup
	processPart := func(part int) {
		for index := part * count / partCount; index < (part+1)*count/partCount; index++ {
			process(index)
		}
	}
	for part := 1; part < partCount; part++ {
		parts.Go(func() { processPart(part) })
	}
	processPart(0)
	parts.Wait()
}
