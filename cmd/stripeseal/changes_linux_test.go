package main

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/client"
)

func TestUnixSocketShowsWhetherItsReaderHasRead(t *testing.T) {
	t.Parallel()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	output, input := os.NewFile(uintptr(descriptors[0]), "output"), os.NewFile(uintptr(descriptors[1]), "input")
	defer output.Close()
	if !isObservablePipe(output) {
		t.Fatal("the cursor of a Unix socket has no protection")
	}
	_, err = output.WriteString("read\n")
	requireNoError(t, err)
	_, err = bufio.NewReader(input).ReadString('\n')
	requireNoError(t, errors.Join(err, waitUntilPipeIsRead(t.Context(), output)))
	_, err = output.WriteString("unread\n")
	if requireNoError(t, errors.Join(err, input.Close())); waitUntilPipeIsRead(t.Context(), output) == nil {
		t.Error("the line counts as read, although its reader has ended before")
	}
}

func TestChangesRepeatNoOutdatedLine(t *testing.T) {
	t.Parallel()
	input, output, err := os.Pipe()
	requireNoError(t, err)
	defer input.Close()
	printed := make(chan []byte)
	go func() {
		content, _ := io.ReadAll(input) // The comparison shows a failure.
		printed <- content
	}()
	command := &changesCommand{Events: []client.Event{client.EventCompleted}, CursorFile: filepath.Join(t.TempDir(), "cursor"), output: output}
	for _, change := range []client.Change{
		{Slide: "current/", Event: client.EventCompleted}, {Slide: "other/", Event: client.EventChanged},
		{Slide: "outdated/", Event: client.EventCompleted}, {Slide: "outdated/", Event: client.EventDeleted}, {Slide: "other/", Event: client.EventChanged},
	} {
		requireNoError(t, command.printPage(t.Context(), client.ChangePage{Changes: []client.Change{change}, Cursor: "cursor"}))
		command.unconfirmed.printedAt = time.Time{}
	}
	requireNoError(t, output.Close())
	if lines := string(<-printed); strings.Count(lines, "current/") != 2 || strings.Count(lines, "outdated/") != 1 {
		t.Errorf("the output is %q, expected that only the line of current/ is repeated", lines)
	}
}
