package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/tools/transfer"
)

// progressInterval is that of the lines which replace the progress bar without a terminal.
const progressInterval = 10 * time.Second

// transferTimeout is long, because a transfer does not repeat a write with an unknown outcome. It is below the 30 s
// for which replicas deduplicate the client's own retries.
const transferTimeout = 20 * time.Second

// transferWords name a transfer and what it copies.
type transferWords struct{ verb, noun string }

// runTransfer prints the progress, the failures and the summary of copyTree.
func (f *connectionFlags) runTransfer(ctx context.Context, words transferWords, copyTree func(*client.Client, transfer.Observer) (transfer.Summary, error)) error {
	config, err := f.getClientConfig()
	if err != nil {
		return err
	}
	config.Timeout = transferTimeout
	connection, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	isTerminal := term.IsTerminal(int(os.Stderr.Fd()))
	bar := progressbar.NewOptions64(1, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(isTerminal),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString(words.noun),
		progressbar.OptionSetPredictTime(false), progressbar.OptionThrottle(100*time.Millisecond))
	start := time.Now()
	var latest atomic.Pointer[transfer.Summary]
	latest.Store(&transfer.Summary{})
	if !isTerminal {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go words.logProgress(ctx, &latest, start)
	}
	summary, err := copyTree(connection, transfer.Observer{
		OnProgress: func(current transfer.Summary) {
			latest.Store(&current)
			// The total still grows, and a bar that reaches its maximum stops updating.
			if current.FoundCount+1 != bar.GetMax64() {
				bar.ChangeMax64(current.FoundCount + 1)
			}
			_ = bar.Set64(current.GetFinishedCount())
		},
		OnFailure: func(name string, err error) {
			_ = bar.Clear()
			fmt.Fprintf(os.Stderr, "not %s: %q: %s\n", words.verb, name, replaceControls(err.Error()))
		},
	})
	_ = bar.Clear()
	if err == nil || summary.CopiedCount > 0 || summary.DeletedCount > 0 {
		fmt.Println(words.formatSummary(summary, start))
	}
	if err != nil {
		return errors.New(replaceControls(err.Error()))
	}
	if summary.FailureCount > 0 {
		return fmt.Errorf("%d of %d %s were not %s", summary.FailureCount, summary.FoundCount, words.noun, words.verb)
	}
	return nil
}

func (w transferWords) logProgress(ctx context.Context, latest *atomic.Pointer[transfer.Summary], start time.Time) {
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			summary := *latest.Load()
			fmt.Fprintf(os.Stderr, "found %d, %s\n", summary.FoundCount, w.formatSummary(summary, start))
		}
	}
}

func (w transferWords) formatSummary(summary transfer.Summary, start time.Time) string {
	seconds := time.Since(start).Seconds()
	text := fmt.Sprintf("%s %d %s (%v) in %.1f s: %.0f %s/s, %.0f MB/s", w.verb, summary.CopiedCount, w.noun,
		bytesize.Size(summary.CopiedBytes), seconds, float64(summary.CopiedCount)/seconds, w.noun, float64(summary.CopiedBytes)/seconds/1e6)
	for _, detail := range []struct {
		count       int64
		description string
	}{
		{summary.UnverifiedCount, "with an ETag that could not be verified"},
		{summary.CurrentCount, "up to date"},
		{summary.ExpiredCount, "skipped as expired by a lifecycle rule of the destination"},
		{summary.VanishedCount, "deleted from the source meanwhile"},
		{summary.DeletedCount, "deleted"},
	} {
		if detail.count > 0 {
			text += fmt.Sprintf("; %d %s", detail.count, detail.description)
		}
	}
	return text
}

// replaceControls keeps the message of another store from controlling the terminal, or forging a line.
func replaceControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}
