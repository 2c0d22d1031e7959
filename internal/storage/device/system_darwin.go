package device

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const directFlag = 0

func disableReadAhead(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_RDAHEAD, 0)
	return err
}

func syncData(file *os.File) error { return file.Sync() }

func writeBack(file *os.File, _, _ int64) error { return unix.Fsync(int(file.Fd())) }

func adviseHugePages([]byte) {}

func punchHole(file *os.File, offset, length int64) error {
	// The layout is that of fpunchhole_t.
	hole := struct {
		flags, reserved uint32
		offset, length  int64
	}{offset: offset, length: length}
	if _, _, errno := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), unix.F_PUNCHHOLE, uintptr(unsafe.Pointer(&hole))); errno != 0 {
		return errno
	}
	return nil
}

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }

func getFragmentSize(stats *unix.Statfs_t) uint64 { return uint64(stats.Bsize) }

func (f *directFile) getIdentity() (string, error) {
	var info unix.Stat_t
	err := unix.Fstat(int(f.direct.Fd()), &info)
	return fmt.Sprint(info.Ino, info.Btim.Sec, info.Btim.Nsec), err
}

func (*directFile) getGeneration() string { return "" }

func (*directFile) dropCache(int64) error { return nil }
