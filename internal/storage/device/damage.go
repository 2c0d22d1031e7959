package device

import (
	"errors"
	"io/fs"
	"syscall"
)

// ErrNewerFormat reports stored state that is intact, but that this program cannot decode. It must
// stop the node, and is never a reason to replace the state.
var ErrNewerFormat = errors.New("the stored state is from a newer release; start that release again")

// IsFileDamaged reports whether err, from ReadFile, means that the file exists but its content is lost.
func IsFileDamaged(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrNewerFormat)
}

// IsIOError reports whether err is a failure of the medium or of the file system's own structures,
// which Linux reports as EBADMSG or EUCLEAN.
func IsIOError(err error) bool {
	const errStructureNeedsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux defines
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructureNeedsCleaning)
}
