package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// askConfirmation prints the sentence warning, and returns nil if the user types expectedAnswer.
func askConfirmation(ctx context.Context, warning, expectedAnswer string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return fmt.Errorf("%s; without a terminal, confirm that with --yes", warning)
	}
	fmt.Fprintf(os.Stderr, "%s. Type %s to confirm: ", warning, expectedAnswer)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-answers:
		if answer == expectedAnswer {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed; nothing was changed")
}
