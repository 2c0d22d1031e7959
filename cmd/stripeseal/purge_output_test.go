package main

import (
	"strings"
	"testing"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/localcluster"
)

func TestJSONOutputEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	const text = "a\u009b2J"
	cluster := startAuditedCluster(t, localcluster.Options{})
	receipt := cluster.runCommand("purge", "--json", "--bucket", "slides", "--prefix", text)
	cluster.runCommand("legal-hold", "set", "--bucket", "slides", "--prefix", "held/", "--reason", text, "--name", "case")
	for _, output := range []string{receipt, cluster.runCommand("legal-hold", "list", "--json")} {
		if strings.Contains(output, text) || !strings.Contains(output, `a\u009b2J`) {
			t.Errorf("the output is %q, expected an escape sequence of JSON in place of U+009B", output)
		}
	}
}

func TestJSONPurgeWarnsOfAMistypedPrefix(t *testing.T) {
	t.Parallel()
	cluster := startAuditedCluster(t, localcluster.Options{})
	requireSubstring(t, requireSuccess(t, "purge", "--json", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "stduy/"), "check the spelling")
}

func TestKnownBugMistypedPurgeExitsWithZero(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a purge of a mistyped prefix exited with 0", func(t *testing.T) {
		cluster := startAuditedCluster(t, localcluster.Options{})
		if output, err := executeProgram(t, "purge", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "stduy/"); err == nil {
			t.Errorf("a purge of a mistyped prefix exited with 0:\n%s", output)
		}
	})
}
