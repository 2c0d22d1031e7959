package main

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/tools/localcluster"
)

func TestChangesContinueFromACursorFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	directory, writer := cluster.Options.Directory, newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	cursorFile := filepath.Join(t.TempDir(), "cursor")
	command := []string{"changes", "--dir", directory, "--bucket", "slides", "--cursor-file", cursorFile}
	requireFailure(t, "bucket not found", command...)
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, errors.Join(err, writer.putObject("a b\x1b/0/0", "tile"), writer.putObject("s_files/0/0", "tile")))

	output := requireSuccess(t, command...)
	requireSubstring(t, output, `changed    "a b\x1b/"`)
	requireSubstring(t, output, "changed    s_files/\n")
	requireNoError(t, writer.putObject("s_files/_SUCCESS", ""))
	output = requireSuccess(t, append(command, "--json", "--event", "completed,deleted")...)
	if !strings.HasPrefix(output, `{"slide":"s_files/","event":"completed","time":"`) {
		t.Errorf("the output is %q, expected the completion of s_files/", output)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	follower := exec.CommandContext(ctx, clustertest.GetExecutable(t), append(command, "--follow", "--event", "deleted")...)
	lines, err := follower.StdoutPipe()
	requireNoError(t, errors.Join(err, follower.Start()))
	requireSuccess(t, "delete", "--dir", directory, "--bucket", "slides", "--prefix", "s_files/")
	line, err := bufio.NewReader(lines).ReadString('\n')
	requireNoError(t, errors.Join(err, follower.Process.Signal(os.Interrupt), follower.Wait()))
	requireSubstring(t, line, "deleted    s_files/\n")

	requireNoError(t, writer.putObject("erased/t_files/0/0", "tile"))
	requireSuccess(t, command...)
	requireSuccess(t, "delete", "--dir", directory, "--bucket", "slides", "--prefix", "erased/t_files/")
	requireSuccess(t, "purge", "--dir", directory, "--bucket", "slides", "--prefix", "erased/t_files/")
	requireSubstring(t, requireSuccess(t, append(command, "--event", "deleted")...), "purged     erased/\n")

	// The reader of a first page ends after one byte. Its successor gets that page again, and a delete of its slides.
	requireNoError(t, errors.Join(writer.putObject("gone/0", "tile"), os.Remove(cursorFile)))
	interrupted := exec.CommandContext(ctx, clustertest.GetExecutable(t), command...)
	lines, err = interrupted.StdoutPipe()
	requireNoError(t, errors.Join(err, interrupted.Start()))
	_, err = lines.Read(make([]byte, 1))
	if requireNoError(t, errors.Join(err, lines.Close())); interrupted.Wait() == nil {
		t.Error("the command has succeeded although its output was not read")
	}
	requireSuccess(t, "delete", "--dir", directory, "--bucket", "slides", "--prefix", "gone/")
	output = requireSuccess(t, command...)
	requireSubstring(t, output, `changed    "a b\x1b/"`)
	requireSubstring(t, output, "deleted    gone/\n")

	// A job reads its line, and fails while it processes it.
	requireNoError(t, writer.putObject("unprocessed/0", "tile"))
	for _, flags := range [][]string{nil, {"--follow"}} {
		failing := exec.CommandContext(ctx, clustertest.GetExecutable(t), append(command, flags...)...)
		lines, err = failing.StdoutPipe()
		requireNoError(t, errors.Join(err, failing.Start()))
		// This job takes no more from the pipe than its line.
		for read, next := "", make([]byte, 1); !strings.HasSuffix(read, "unprocessed/\n"); read += string(next) {
			_, err = lines.Read(next)
			requireNoError(t, err)
		}
		time.Sleep(200 * time.Millisecond) // A longer processing time only makes a wrong save more likely.
		requireNoError(t, errors.Join(lines.Close(), failing.Process.Signal(os.Interrupt)))
		_ = failing.Wait() // The signal races with the closed pipe.
	}
	requireSubstring(t, requireSuccess(t, command...), "changed    unprocessed/\n")
	if output = requireSuccess(t, command...); output != "" {
		t.Errorf("the output is %q after all changes were processed, expected none", output)
	}

	requireNoError(t, os.WriteFile(cursorFile, []byte("damaged"), 0o600))
	requireFailure(t, `cursor "damaged" is not one that the change feed has returned`, command...)
}

func TestKnownBugFilterThatReadsAheadHidesAFailedJob(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the change is not repeated", func(t *testing.T) {
		cluster := clustertest.Start(t, localcluster.Options{})
		writer := newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
		_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
		requireNoError(t, errors.Join(err, writer.putObject("slide/0", "tile")))
		command := []string{"changes", "--dir", cluster.Options.Directory, "--bucket", "slides", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
		pipeline := append([]string{"-c", `"$@" | tac | false`, "sh", clustertest.GetExecutable(t)}, command...)
		_ = exec.CommandContext(t.Context(), "sh", pipeline...).Run() // The job fails.
		requireSuccess(t, command...)                                 // The feed may repeat a slide of the first page.
		requireNoError(t, writer.putObject("later/0", "tile"))
		_ = exec.CommandContext(t.Context(), "sh", pipeline...).Run()
		if !strings.Contains(requireSuccess(t, command...), "later/") {
			t.Error("the change is not repeated")
		}
	})
}
