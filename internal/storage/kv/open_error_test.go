package kv

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestErrorOfTheFileSystemIsNotCorruption(t *testing.T) {
	for _, test := range []struct {
		err       error
		isCorrupt bool
	}{
		{&os.LinkError{Op: "rename", Err: syscall.EIO}, false},
		{&os.LinkError{Op: "rename", Err: syscall.EROFS}, false},
		{os.NewSyscallError("fdatasync", syscall.EIO), false},
		{syscall.EIO, false},
		{&os.PathError{Op: "open", Err: syscall.EMFILE}, false},
		{&os.PathError{Op: "open", Err: syscall.ENOENT}, true},
		{errors.New("malformed manifest"), true},
	} {
		if err := classifyOpenError(test.err); errors.Is(err, ErrCorrupt) != test.isCorrupt {
			t.Errorf("the error is %q, expected corruption: %t", err, test.isCorrupt)
		}
	}
}
