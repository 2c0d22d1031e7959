package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// The first run prints a change only if the feed had not published it yet.
func TestChangesFromNowSaveTheirCursorBeforeTheFirstLine(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	writer := newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, err)
	for _, slide := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		cursorFile := filepath.Join(t.TempDir(), "cursor")
		reader, output, err := os.Pipe()
		requireNoError(t, err)
		requireNoError(t, errors.Join(reader.Close(), writer.putObject(slide+"/0", "tile")))
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "changes", "--dir", cluster.Options.Directory, "--bucket", "slides", "--from-now", "--cursor-file", cursorFile)
		command.Stdout = output
		_ = command.Run() // It fails if it has a line.
		_, err = os.Stat(cursorFile)
		requireNoError(t, errors.Join(err, output.Close()))
	}
}
