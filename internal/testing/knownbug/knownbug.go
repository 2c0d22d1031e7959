// Package knownbug marks the test of an open bug as expected to fail. docs/known-issues.md and docs/limits.md
// list these bugs.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// runVariable, if it is not empty, makes ExpectFailure run its body as an ordinary test.
const runVariable = "STRIPESEAL_SHOW_KNOWN_BUGS"

// ExpectFailure runs the calling test again in a child process, where body is an ordinary test that asserts the correct
// behaviour. It fails t unless that process fails with output that matches the regular expression failurePattern.
// Only t.Parallel may precede the call.
func ExpectFailure(t *testing.T, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(runVariable) != "" {
		body(t)
		return
	}
	selector := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", selector, "-test.timeout", "5m")
	command.Env = append(os.Environ(), runVariable+"=1")
	output, runError := command.CombinedOutput()
	if err := checkFailure(output, runError, regexp.MustCompile(failurePattern)); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func checkFailure(output []byte, runError error, failurePattern *regexp.Regexp) error {
	if runError == nil {
		return errors.New("the known bug no longer shows: remove ExpectFailure and its entry in docs/known-issues.md")
	}
	if !failurePattern.Match(output) {
		return fmt.Errorf("the test failed without output that matches %q: %w", failurePattern, runError)
	}
	return nil
}
