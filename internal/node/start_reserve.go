package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	startReserveName = "start-reserve"
	// A start needs about one of startReservePartCount parts.
	startReserveFileCount, startReservePartCount = 32, 4
	// The reserve is a startReserveDivisor-th of the journal's size, which grows with the SSD, and at least minStartReserveSize.
	startReserveDivisor, minStartReserveSize = 256, 1 << 20
	// The reserve is created only while startReserveSpaceFactor times its size is free.
	startReserveSpaceFactor   = 8
	startReserveRetryDelay    = time.Minute
	startReserveCheckInterval = 500 * time.Millisecond
)

// startReserve is a directory whose files hold the space and the inodes that a start needs, above all for a new
// manifest of the index. See journal/bugs/space/full-ssd-blocks-a-start.md.
type startReserve struct {
	path     string
	size     int64
	getSpace func() (device.Space, error)
}

func newStartReserve(directory string, journalSize int64) startReserve {
	return startReserve{
		path: filepath.Join(directory, startReserveName), size: max(journalSize/startReserveDivisor, minStartReserveSize),
		getSpace: func() (device.Space, error) { return device.GetPathSpace(directory) },
	}
}

// releaseIfFull removes files until one part of the reserve is free. The running node's index takes what its start
// has left, so the other parts are kept for later starts.
func (r startReserve) releaseIfFull() error {
	for number := range startReserveFileCount {
		if space, err := r.getSpace(); err != nil || space.Free >= r.size/startReservePartCount && !space.IsOutOfInodes {
			return err
		}
		if err := os.RemoveAll(filepath.Join(r.path, strconv.Itoa(number))); err != nil {
			return err
		}
	}
	return nil
}

// createFiles writes the files that are missing or have another size.
func (r startReserve) createFiles() error {
	if space, err := r.getSpace(); err != nil || space.Free < startReserveSpaceFactor*r.size || space.IsLowOnInodes {
		return errors.Join(err, device.ErrNoSpace)
	}
	err := os.MkdirAll(r.path, 0o700)
	content := make([]byte, r.size/startReserveFileCount)
	for number := 0; number < startReserveFileCount && err == nil; number++ {
		path := filepath.Join(r.path, strconv.Itoa(number))
		if info, statErr := os.Stat(path); statErr != nil || info.Size() != int64(len(content)) {
			err = os.WriteFile(path, content, 0o600)
		}
	}
	return err
}

// maintainFiles releases more until isStarted, and then returns once the reserve exists, or ctx has ended.
func (r startReserve) maintainFiles(ctx context.Context, isStarted func() bool) {
	for ctx.Err() == nil && !isStarted() {
		_ = r.releaseIfFull() // The start reports the errors of its SSD.
		sched.Sleep(sched.Real{}, startReserveCheckInterval)
	}
	for ctx.Err() == nil && r.createFiles() != nil {
		sched.Sleep(sched.Real{}, startReserveRetryDelay)
	}
}
