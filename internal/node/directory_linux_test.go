package node

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/syscallfault"
)

// An overlayfs refuses the rename of a directory of its lower layer with EXDEV.
func TestKnownBugStateInALowerLayerIsNotSetAside(t *testing.T) {
	knownbug.ExpectFailure(t, "invalid cross-device link", func(t *testing.T) {
		syscallfault.Run(t, unix.SYS_RENAMEAT, unix.EXDEV, func() {
			directory, err := lockDirectory(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(directory.prepareState(), directory.requestSetAside(), directory.prepareState()); err != nil {
				t.Fatal(err)
			}
		})
	})
}
