package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"stripeseal/client"
	"stripeseal/internal/bytesize"
	"stripeseal/internal/transfer"
)

type importCommand struct {
	connectionFlags
	InputDirectory string            `arg:"" name:"directory" help:"Directory to copy. A file's key is PREFIX/ and its path below it."`
	Destination    transfer.Location `arg:"" name:"bucket[/prefix]" help:"Destination. The bucket is created if needed."`
}

func (c *importCommand) Run(ctx context.Context) error {
	return c.runTransfer(ctx, "imported", func(connection *client.Client, observer transfer.Observer) (transfer.Summary, error) {
		return transfer.Import(ctx, connection, c.InputDirectory, c.Destination, observer)
	})
}

// runTransfer prints the progress, the failures and the summary of copyTree.
func (f *connectionFlags) runTransfer(ctx context.Context, verb string, copyTree func(*client.Client, transfer.Observer) (transfer.Summary, error)) error {
	connection, err := f.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	bar := progressbar.NewOptions64(1, progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("files"),
		progressbar.OptionSetPredictTime(false), progressbar.OptionThrottle(100*time.Millisecond))
	start := time.Now()
	summary, err := copyTree(connection, transfer.Observer{
		OnProgress: func(current transfer.Summary) {
			// The total still grows, and a bar that reaches its maximum stops updating.
			if current.FoundCount+1 != bar.GetMax64() {
				bar.ChangeMax64(current.FoundCount + 1)
			}
			_ = bar.Set64(current.CopiedCount + current.FailureCount)
		},
		OnFailure: func(name string, err error) {
			_ = bar.Clear()
			fmt.Fprintf(os.Stderr, "not %s: %q: %v\n", verb, name, err)
		},
	})
	_ = bar.Clear()
	if seconds := time.Since(start).Seconds(); err == nil || summary.CopiedCount > 0 {
		fmt.Printf("%s %d files (%v) in %.1f s: %.0f files/s, %.0f MB/s\n", verb, summary.CopiedCount,
			bytesize.Size(summary.CopiedBytes), seconds, float64(summary.CopiedCount)/seconds, float64(summary.CopiedBytes)/seconds/1e6)
	}
	if err == nil && summary.FailureCount > 0 {
		err = fmt.Errorf("%d of %d files were not %s", summary.FailureCount, summary.FoundCount, verb)
	}
	return err
}
