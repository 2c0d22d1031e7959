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
	if errors.Is(err, client.ErrLost) {
		c.nextLongPassAt = time.Time{}
	} else if err != nil && !errors.Is(err, client.ErrNotFound) {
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
		if err := c.copyMissing(ctx, page.Keys, overlap == longOverlap); err != nil {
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

// copyMissing with checksContent also replaces the copies whose content a forced recovery has lost.
func (c *Copier) copyMissing(ctx context.Context, keys []string, checksContent bool) error {
	copies := make([]string, len(keys))
	for index, key := range keys {
		copies[index] = c.getKey(logDirectory + key + batchSuffix)
	}
	results := c.Store.HeadBatch(ctx, c.AuditBucket, copies)
	var found []client.Info
	for _, result := range results {
		if result.Err == nil && checksContent {
			found = append(found, result.Info)
		}
	}
	isLost, err := c.Store.FindLostTiles(ctx, c.AuditBucket, found)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(copyConcurrency)
	for index, result := range results {
		tasks.Go(func() error {
			if !errors.Is(result.Err, client.ErrNotFound) && !isLost[copies[index]] {
				return result.Err
			}
			return c.copyBatch(ctx, keys[index], copies[index])
		})
	}
	return tasks.Wait()
}

// readRecords returns nil if the source no longer has the batch with key.
func (c *Copier) readRecords(ctx context.Context, key string) ([]audit.Record, error) {
	batch, err := c.Source.ReadAuditBatch(ctx, key)
	if err != nil || batch == nil {
		return nil, err
	}
	records, err := audit.DecodeBatch(batch)
	if err != nil {
		return nil, fmt.Errorf("decode the batch %q: %w", key, err)
	}
	return append([]audit.Record{}, records...), nil
}

// formatRecordID names a record without a slash, so that a queue is one directory.
func formatRecordID(batchKey string, index int) string {
	return fmt.Sprint(strings.ReplaceAll(batchKey, "/", "-"), "_", index)
}

// parseBatchKey returns the batchKey of formatRecordID, which has no hyphen after its date.
func parseBatchKey(id string) string {
	date := id[:min(len(id), len(time.DateOnly))]
	rest := id[len(date):max(len(date), strings.LastIndex(id, "_"))]
	return date + strings.ReplaceAll(rest, "-", "/")
}

// copyBatch queues the batch's purges first, so that none is missed after a crash.
func (c *Copier) copyBatch(ctx context.Context, key, copyKey string) error {
	records, err := c.readRecords(ctx, key)
	if err != nil || records == nil {
		return err
	}
	var lines bytes.Buffer
	for index := range records {
		if err := errors.Join(c.queuePurge(ctx, &records[index], formatRecordID(key, index)), json.NewEncoder(&lines).Encode(records[index].ToJSON())); err != nil {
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
