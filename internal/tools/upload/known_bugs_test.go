package upload

import (
	"testing"

	"stripeseal/internal/testing/knownbug"
)

func TestKnownBugPartialCopyIsAValidSlide(t *testing.T) {
	knownbug.ExpectFailure(t, `completes \["p/case/"\]`, func(t *testing.T) {
		// The copy of a series has ended between 1.dcm and 2.dcm.
		directory := createDirectory(t, map[string]string{"case/_SUCCESS": "", "case/1.dcm": wholeDICOM})
		requireCompletions(t, Config{Directory: directory}, "")
	})
}
