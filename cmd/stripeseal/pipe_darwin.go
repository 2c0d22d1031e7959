package main

import (
	"context"
	"os"
)

// waitUntilPipeIsRead returns at once, because the writer of a pipe cannot count its unread bytes here.
func waitUntilPipeIsRead(context.Context, *os.File) error { return nil }
