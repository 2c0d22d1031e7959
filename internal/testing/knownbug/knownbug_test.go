package knownbug

import (
	"errors"
	"regexp"
	"testing"
)

func TestExpectedFailurePasses(t *testing.T) {
	t.Run("subtest (1+1)", func(t *testing.T) {
		ExpectFailure(t, `read 2 tiles, expected 3`, func(t *testing.T) { t.Fatal("read 2 tiles, expected 3") })
	})
}

func TestOtherOutcomesFail(t *testing.T) {
	pattern := regexp.MustCompile("tile is lost")
	if checkFailure([]byte("tile is lost"), nil, pattern) == nil {
		t.Error("a passing test was accepted")
	}
	if checkFailure([]byte("port is in use"), errors.New("exit status 1"), pattern) == nil {
		t.Error("a failure with another cause was accepted")
	}
}
