package device

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/testing/syscallfault"
)

func TestOversizedFileNamesTheLimitOfExt4(t *testing.T) {
	syscallfault.Run(t, unix.SYS_FTRUNCATE, unix.EFBIG, func() {
		_, err := (&directoryBackend{path: t.TempDir()}).create("chunks", 20e12)
		if !errors.Is(err, unix.EFBIG) || !strings.Contains(err.Error(), "16 TiB") {
			t.Errorf("the error is %v, expected one that names the limit", err)
		}
	})
}
