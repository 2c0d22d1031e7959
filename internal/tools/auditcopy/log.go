// Package auditcopy copies the audit log of a follower's source into a bucket, and repeats the purges that it records.
package auditcopy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/tools/s3client"
)

const (
	// A node can store a batch long after its cut, which is the time in its key. Each pass therefore lists shortOverlap
	// before the newest copied key again, and one in each longPassInterval lists longOverlap.
	shortOverlap     = 5 * time.Minute
	longOverlap      = 24 * time.Hour
	longPassInterval = time.Hour
	copyConcurrency  = 32
	logDirectory     = "log/"
	batchSuffix      = ".jsonl"
)

// Copier is used by one goroutine.
type Copier struct {
	Source *s3client.Bucket
	Store  *client.Client
	Logger *slog.Logger
	// AuditBucket gets the keys, all in the directory named DestinationBucket.
	AuditBucket, SourceBucket, DestinationBucket string
	RepeatsPurges                                bool

	nextLongPassAt time.Time
}

func (c *Copier) getKey(name string) string { return c.DestinationBucket + "/" + name }

// CopyBatches copies the batches that the source has stored since the last call.
func (c *Copier) CopyBatches(ctx context.Context) error {
	stored, _, err := c.Store.Get(ctx, c.AuditBucket, c.getKey("cursor"))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	cursor, overlap, startedAt := string(stored), shortOverlap, time.Now()
	if startedAt.After(c.nextLongPassAt) {
		overlap = longOverlap
	}
	for startAfter, hasMore := auditlog.GetEarlierKey(cursor, overlap, startedAt), true; hasMore; {
		page, err := c.Source.ListAuditKeys(ctx, startAfter)
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		if err := c.copyMissing(ctx, page.Keys); err != nil {
			return err
		}
		if startAfter, hasMore = page.Keys[len(page.Keys)-1], page.HasMore; startAfter > cursor {
			if _, err := c.Store.Put(ctx, c.AuditBucket, client.Tile{Key: c.getKey("cursor"), Data: []byte(startAfter)}); err != nil {
				return err
			}
		}
	}
	if overlap == longOverlap {
		c.nextLongPassAt = startedAt.Add(longPassInterval)
	}
	return nil
}

func (c *Copier) copyMissing(ctx context.Context, keys []string) error {
	copies := make([]string, len(keys))
	for index, key := range keys {
		copies[index] = c.getKey(logDirectory + key + batchSuffix)
	}
	results := c.Store.HeadBatch(ctx, c.AuditBucket, copies)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(copyConcurrency)
	for index, result := range results {
		tasks.Go(func() error {
			if !errors.Is(result.Err, client.ErrNotFound) {
				return result.Err
			}
			return c.copyBatch(ctx, keys[index], copies[index])
		})
	}
	return tasks.Wait()
}

// copyBatch queues the batch's purges first, so that none is missed after a crash.
func (c *Copier) copyBatch(ctx context.Context, key, copyKey string) error {
	batch, err := c.Source.ReadAuditBatch(ctx, key)
	if err != nil || batch == nil {
		return err
	}
	records, err := audit.DecodeBatch(batch)
	if err != nil {
		return fmt.Errorf("decode the batch %q: %w", key, err)
	}
	var lines bytes.Buffer
	for index := range records {
		if err := errors.Join(c.queuePurge(ctx, &records[index], fmt.Sprint(strings.ReplaceAll(key, "/", "-"), "_", index)), json.NewEncoder(&lines).Encode(records[index].ToJSON())); err != nil {
			return err
		}
	}
	return c.putBatch(ctx, copyKey, lines.Bytes(), time.Time{})
}

func (c *Copier) putBatch(ctx context.Context, copyKey string, lines []byte, modifiedAt time.Time) error {
	_, err := c.Store.PutObject(ctx, c.AuditBucket, client.Object{
		Key: copyKey, Content: bytes.NewReader(lines), ExpectedSize: len(lines), ModifiedAt: modifiedAt, Attributes: client.Attributes{ContentType: "application/jsonl"},
	})
	return err
}
