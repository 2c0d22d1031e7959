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

func (f *connectionFlags) dialForTransfer(ctx context.Context) (*client.Client, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	config.Timeout = transferTimeout
	return client.Dial(ctx, config)
}

// runTransfer prints the progress, the failures and the summary of copyTree.
func (f *connectionFlags) runTransfer(ctx context.Context, words progress.Words, copyTree func(*client.Client, progress.Observer) (progress.Summary, error)) error {
	connection, err := f.dialForTransfer(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return progress.RunTransfer(ctx, words, func(observer progress.Observer) (progress.Summary, error) {
		return copyTree(connection, observer)
	})
}
