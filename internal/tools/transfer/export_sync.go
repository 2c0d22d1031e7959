package transfer

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// fileSystemSet has an open directory of each file system that an export writes to.
type fileSystemSet struct {
	mutex sync.Mutex
	// directories is keyed by the device number, whose type depends on the platform.
	directories map[any]*os.File
}

// addDirectory must precede the writes to directory, because a sync reports only the errors from after the open.
func (s *fileSystemSet) addDirectory(directory *os.Root) error {
	info, err := directory.Stat(".")
	if err != nil {
		return err
	}
	device := info.Sys().(*syscall.Stat_t).Dev
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.directories[device] != nil {
		return nil
	}
	opened, err := directory.Open(".")
	if err != nil {
		return err
	}
	if s.directories == nil {
		s.directories = map[any]*os.File{}
	}
	s.directories[device] = opened
	return nil
}

// syncAll follows the last addDirectory.
func (s *fileSystemSet) syncAll(syncOutput func(*os.File) error) (err error) {
	for _, directory := range s.directories {
		err = errors.Join(err, syncOutput(directory))
	}
	return err
}

func (s *fileSystemSet) closeDirectories() {
	for _, directory := range s.directories {
		_ = directory.Close() // It is read-only.
	}
}
