package auditlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

const (
	// chunkSize and maxChunkCount bound the batches that are read together.
	chunkSize     = 4 << 20
	maxChunkCount = 1024
	listPageSize  = 4096
)

func visitPages(ctx context.Context, connection *client.Client, options client.ListOptions, visit func(client.ListPage) error) error {
	for options.Limit = listPageSize; ; {
		page, err := connection.List(ctx, tile.AuditBucket, options)
		if err != nil {
			return fmt.Errorf("list the audit log: %w", err)
		}
		if err := visit(page); err != nil || page.NextStartAfter == "" {
			return err
		}
		options.StartAfter = page.NextStartAfter
	}
}

// listDays returns the first directories of the log, in order.
func listDays(ctx context.Context, connection *client.Client) (days []string, err error) {
	err = visitPages(ctx, connection, client.ListOptions{Delimiter: "/"}, func(page client.ListPage) error {
		days = append(days, page.CommonPrefixes...)
		return nil
	})
	return days, err
}

// readChunks reads the listed batches whose keys isNeeded selects, and passes each chunk of them to visit.
// It leaves out those that have expired since the listing.
func readChunks(ctx context.Context, connection *client.Client, options client.ListOptions, isNeeded func(key string) (bool, error), visit func([]client.Result) error) error {
	var keys []string
	size := 0
	readChunk := func() error {
		batches := connection.GetBatch(client.WithBulkReads(ctx), tile.AuditBucket, keys)
		for index, key := range keys {
			batches[index].Info.Key = key
		}
		keys, size = nil, 0
		return visit(slices.DeleteFunc(batches, func(batch client.Result) bool { return errors.Is(batch.Err, client.ErrNotFound) }))
	}
	err := visitPages(ctx, connection, options, func(page client.ListPage) error {
		for _, listed := range page.Tiles {
			isSelected, err := isNeeded(listed.Key)
			if isSelected {
				keys = append(keys, listed.Key)
				size += listed.Size
			}
			if err == nil && (size >= chunkSize || len(keys) == maxChunkCount) {
				err = readChunk()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return readChunk()
}

// ExpireDays deletes the days of the log that have ended before cutoff.
func ExpireDays(ctx context.Context, connection *client.Client, cutoff time.Time) error {
	for {
		page, err := connection.List(ctx, tile.AuditBucket, client.ListOptions{Delimiter: "/", Limit: 1})
		if err != nil || len(page.CommonPrefixes) == 0 || page.CommonPrefixes[0] >= cutoff.UTC().Format(time.DateOnly) {
			return err
		}
		if _, err := connection.DeletePrefix(ctx, tile.AuditBucket, page.CommonPrefixes[0], time.Time{}); err != nil {
			return err
		}
	}
}
