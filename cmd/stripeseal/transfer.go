package main

import (
	"context"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
)

// transferTimeout is long, because a transfer does not repeat a write with an unknown outcome. It is below the 30 s
// for which replicas deduplicate the client's own retries.
const transferTimeout = 20 * time.Second

// runTransfer prints the progress, the failures and the summary of copyTree.
func (f *connectionFlags) runTransfer(ctx context.Context, words progress.Words, copyTree func(*client.Client, progress.Observer) (progress.Summary, error)) error {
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
	return progress.RunTransfer(ctx, words, func(observer progress.Observer) (progress.Summary, error) {
		return copyTree(connection, observer)
	})
}
