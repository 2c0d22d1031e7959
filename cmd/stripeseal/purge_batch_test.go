package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stripeseal/internal/tools/localcluster"
)

func TestPurgeOfAPrefixFile(t *testing.T) {
	t.Parallel()
	cluster, path := startAuditedCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "prefixes")
	runPurge := func(exitCode int, content string, flags ...string) string {
		t.Helper()
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return cluster.runPurge(exitCode, "", append(flags, "--prefix-file", path)...)
	}
	for _, study := range []string{"study-1", "study-10"} {
		cluster.sendS3(http.StatusOK, cluster.GetClientConfig(), "PUT /slides/"+study+"/patient/tile", nil)
		cluster.runCommand("delete", "--bucket", "slides", "--prefix", study)
	}
	if output := runPurge(0, "\ufeffstudy-1\r\n\r\nstudy-10\n"); strings.Count(output, "purge is complete") != 2 {
		t.Errorf("the output is %q, expected two receipts", output)
	}
	if log := cluster.runCommand("audit"); strings.Contains(log, "patient") || !strings.Contains(log, "study-10") {
		t.Errorf("the audit log is %q, expected the prefixes and no longer name", log)
	}
	requireSubstring(t, runPurge(purgeNoMatchExitCode, "stduy/\nstudy-1\n"), `check the spelling of "stduy/"`)
	const utf16Line = "\xff\xfex\x00/\x00\r\x00\n\x00"
	requireSubstring(t, runPurge(purgeNoMatchExitCode, utf16Line), `check the spelling of "x/"`)
	requireSubstring(t, runPurge(1, "\n \t\n"), "has 0 prefixes")
	requireSubstring(t, runPurge(1, "study-1/ \n", "--missing-ok"), `the line "study-1/ " starts or ends with white space`)
	for _, content := range []string{"Pr\xe4parat/\r\n", "x\x00/\x00\r\x00\n\x00", "study-1/\r\n\x1a", "study\u200b-1/\n"} {
		requireSubstring(t, runPurge(1, content, "--missing-ok"), "is not plain UTF-8 text")
	}
	if output := runPurge(0, "\ufeffstudy-1\r\n\ufeffstudy-10\r\n"); strings.Count(output, "purge is complete") != 2 {
		t.Errorf("the output for two concatenated files is %q, expected two receipts", output)
	}
	requireSubstring(t, runPurge(1, strings.Repeat("a\n", 1001)), "has 1001 prefixes")
	requireSubstring(t, runPurge(1, "a\n", "--all"), "cannot be used together")
}
