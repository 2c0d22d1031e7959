package progress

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

	"stripeseal/internal/base/bytesize"
)

// progressInterval is that of the lines which replace the progress bar without a terminal.
const progressInterval = 10 * time.Second

// Words name a transfer and what it copies.
type Words struct{ Verb, Noun string }

// RunTransfer prints the progress, the failures and the summary of copyTree.
func RunTransfer(ctx context.Context, words Words, copyTree func(Observer) (Summary, error)) error {
	isTerminal := term.IsTerminal(int(os.Stderr.Fd()))
	bar := progressbar.NewOptions64(1, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(isTerminal),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString(words.Noun),
		progressbar.OptionSetPredictTime(false), progressbar.OptionThrottle(100*time.Millisecond))
	start := time.Now()
	var latest atomic.Pointer[Summary]
	latest.Store(&Summary{})
	if !isTerminal {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go words.logProgress(ctx, &latest, start)
	}
	summary, err := copyTree(Observer{
		OnProgress: func(current Summary) {
			latest.Store(&current)
			// The total still grows, and a bar that reaches its maximum stops updating.
			if current.FoundCount+1 != bar.GetMax64() {
				bar.ChangeMax64(current.FoundCount + 1)
			}
			_ = bar.Set64(current.GetFinishedCount())
		},
		OnFailure: func(name string, err error) {
			_ = bar.Clear()
			fmt.Fprintf(os.Stderr, "not %s: %q: %s\n", words.Verb, name, ReplaceControls(err.Error()))
		},
		OnNotice: func(text string) {
			_ = bar.Clear()
			fmt.Fprintln(os.Stderr, ReplaceControls(text))
		},
	})
	_ = bar.Clear()
	if err == nil || summary.CopiedCount > 0 || summary.DeletedCount > 0 {
		fmt.Println(words.formatSummary(summary, start))
	}
	if err != nil {
		return errors.New(ReplaceControls(err.Error()))
	}
	if summary.FailureCount > 0 {
		return fmt.Errorf("%d of %d %s were not %s", summary.FailureCount, summary.FoundCount, words.Noun, words.Verb)
	}
	return nil
}

func (w Words) logProgress(ctx context.Context, latest *atomic.Pointer[Summary], start time.Time) {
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

func (w Words) formatSummary(summary Summary, start time.Time) string {
	seconds := time.Since(start).Seconds()
	text := fmt.Sprintf("%s %d %s (%v) in %.1f s: %.0f %s/s, %.0f MB/s", w.Verb, summary.CopiedCount, w.Noun,
		bytesize.Size(summary.CopiedBytes), seconds, float64(summary.CopiedCount)/seconds, w.Noun, float64(summary.CopiedBytes)/seconds/1e6)
	for _, detail := range []struct {
		count       int64
		description string
	}{
		{summary.UnverifiedCount, "with an ETag that could not be verified"},
		{summary.CurrentCount, "up to date"},
		{summary.ExpiredCount, "skipped as expired by a lifecycle rule of the destination"},
		{summary.VanishedCount, "deleted from the source meanwhile"},
		{summary.DeletedCount, "deleted"},
		{summary.CompletedCount, "slides completed"},
	} {
		if detail.count > 0 {
			text += fmt.Sprintf("; %d %s", detail.count, detail.description)
		}
	}
	return text
}

// ReplaceControls keeps the message of another store from controlling the terminal, or forging a line.
func ReplaceControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}
