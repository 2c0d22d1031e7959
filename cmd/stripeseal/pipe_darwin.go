package main

import (
	"context"
	"os"
)

// isObservablePipe is false, because the writer of a pipe cannot count its unread bytes here.
func isObservablePipe(*os.File) bool { return false }

func waitUntilPipeIsRead(context.Context, *os.File) error { return nil }
