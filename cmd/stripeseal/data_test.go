package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/bench"
	"stripeseal/internal/tools/localcluster"
)

// runDataCommand returns the standard output and then the standard error of a command.
func runDataCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("%q: %v, expected exit code %d\n%s%s", arguments, err, expectedExitCode, &stdout, &stderr)
	}
	return stdout.String() + stderr.String()
}

func requireSubstring(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Fatalf("output lacks %q:\n%s", expected, output)
	}
}

func TestBenchOnACluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	clustertest.Start(t, localcluster.Options{Directory: directory, ChunkSize: 128 << 10, JournalSize: 128 << 20})
	common := []string{"bench", "--dir", directory, "--json", "--slide-tiles", "1200", "--size", "20MB", "--scanners", "2", "--duration", "1s", "--concurrency", "8", "--verify", "all"}
	for index, flags := range []string{
		"verify", "verify --preloaded --seed 1 --s3",
		"peak --peak-multiple 0.5 --wave random", "peak --s3 --rate 2000 --wave random --layout zarr",
		"list --layout dicomweb", "list --s3", "prefix-delete --s3", "turnover --turnovers 1 --mode upload --upload-tiles 600 --expiry prefix",
	} {
		output := runDataCommand(t, 0, append(common, strings.Fields(fmt.Sprintf("--seed %d %s", index+1, flags))...)...)
		var report bench.Report
		if err := json.NewDecoder(strings.NewReader(output)).Decode(&report); err != nil {
			t.Fatal(err)
		}
		if report.Run.TileCount == 0 || report.Run.ErrorCount != 0 || report.Cluster.NodeCount != 5 {
			t.Errorf("%s: %s", flags, output)
		}
	}
	runDataCommand(t, 0, "delete", "--dir", directory, "--bucket", "bench", "--prefix", "seed-1/A100000000_files/17/3_4.jpeg")
	requireSubstring(t, runDataCommand(t, 1, append(common, "verify", "--preloaded", "--seed", "1")...), "an acknowledged tile is missing")
}

func TestImportExportDeleteAndPurge(t *testing.T) {
	t.Parallel()
	directory, inputDirectory, outputDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, ChunkSize: 128 << 10, JournalSize: 128 << 20})
	files := map[string][]byte{"slide.dzi": []byte("<Image/>"), "empty": {}, "slide.svs": []byte(fmt.Sprint(rand.Perm(3_000_000)))}
	for index := range 1500 {
		files[fmt.Sprintf("slide_files/%d/%d_0.jpeg", index%4, index)] = bytes.Repeat(fmt.Appendf(nil, "%d,", index), index)
	}
	for name, content := range files {
		filePath := filepath.Join(inputDirectory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(filePath), 0o755), os.WriteFile(filePath, content, 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	oversized := filepath.Join(inputDirectory, "large\n.svs")
	if err := errors.Join(os.WriteFile(oversized, nil, 0o644), os.Truncate(oversized, client.MaxObjectSize+1)); err != nil {
		t.Fatal(err)
	}
	requireSubstring(t, runDataCommand(t, 1, "import", "--dir", directory, inputDirectory, "slides/study"), `large\n.svs": tile is too large`)
	requireSubstring(t, runDataCommand(t, 0, "export", "--dir", directory, "slides/study", outputDirectory), "exported 1503 files")
	for name, expected := range files {
		if content, err := os.ReadFile(filepath.Join(outputDirectory, name)); err != nil || !bytes.Equal(content, expected) {
			t.Fatalf("%s: %d bytes and error %v, expected %d bytes", name, len(content), err, len(expected))
		}
	}

	selection := []string{"--dir", directory, "--bucket", "slides", "--prefix", "study/"}
	requireSubstring(t, runDataCommand(t, 1, "delete", "--dir", directory, "--bucket", "slides", "--prefix", ""), "--all")
	requireSubstring(t, runDataCommand(t, 0, append([]string{"delete"}, selection...)...), "deleted 1503 tiles")
	if err := cluster.KillNode(4); err != nil {
		t.Fatal(err)
	}
	requireSubstring(t, runDataCommand(t, purgePendingExitCode, append([]string{"purge"}, selection...)...), "[5]")
	if err := cluster.StartNode(4); err != nil {
		t.Fatal(err)
	}
	clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
	requireSubstring(t, runDataCommand(t, 0, append([]string{"purge"}, selection...)...), "purge is complete")
}

func TestDemoCleansUp(t *testing.T) {
	clustertest.GetExecutable(t)
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	requireSubstring(t, runDataCommand(t, 0, "demo", "--size", "120MB"), "20000 tiles are identical")
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) != 0 {
		t.Errorf("the temporary directory has %v, error %v", entries, err)
	}
}
