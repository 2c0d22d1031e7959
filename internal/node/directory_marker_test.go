package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"
)

func TestSetAsideRequestsSurviveAChangeOfRelease(t *testing.T) {
	directory, err := lockDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.file.Close()
	if err := errors.Join(directory.prepareState(), directory.requestSetAside()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(directory.getPath("wipe-requested")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("version 1 would erase the state after a rollback: stat of its marker gives %v", err)
	}
	if err := errors.Join(directory.prepareState(), os.WriteFile(directory.getPath("wipe-requested"), nil, 0o600), directory.prepareState()); err != nil {
		t.Fatal(err)
	}
	if paths, err := directory.List(); err != nil || len(paths) != 2 {
		t.Errorf("the set-aside states are %v, with error %v; expected one for each marker", paths, err)
	}
}
