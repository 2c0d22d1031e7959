package auditcopy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/tools/s3client"
)

// This file removes from the copied log the names that a purge has removed from the original. It replaces no other
// field, so the source cannot rewrite a record.

// redactionDirectory has the purges of all buckets, since the log has their names too.
const redactionDirectory = "pending-redactions/"

// bucketName is an audit.Event.Slide with its bucket.
type bucketName struct {
	Bucket string `json:"bucket"`
	Name   string `json:"slide"`
}

// redaction is one pass over the copied log.
type redaction struct {
	*Copier
	// purges is ordered by the length of the prefix.
	purges []pendingPurge
	// mutex guards isDeadByName.
	mutex        sync.Mutex
	isDeadByName map[bucketName]bool
}

// redactLog applies the purges whose receipts precede dueAt, and erases the former versions of the batches.
func (c *Copier) redactLog(ctx context.Context, dueAt time.Time) error {
	page, err := c.Store.List(ctx, c.AuditBucket, client.ListOptions{Prefix: c.getKey(redactionDirectory)})
	due := slices.DeleteFunc(page.Tiles, func(info client.Info) bool { return info.Key >= c.getQueueKey(redactionDirectory, dueAt) })
	if err != nil || len(due) == 0 {
		return err
	}
	pass := &redaction{Copier: c, isDeadByName: map[bucketName]bool{}}
	if pass.purges, err = c.readPurges(ctx, due); err != nil || len(pass.purges) == 0 {
		return err
	}
	slices.SortFunc(pass.purges, func(a, b pendingPurge) int { return len(a.Prefix) - len(b.Prefix) })
	if err := pass.redactBatches(ctx); err != nil {
		return err
	} else if err := router.RunFenceCheck(ctx); err != nil {
		return err
	}
	result, err := c.Store.Purge(ctx, c.AuditBucket, c.getKey(""))
	if err != nil {
		return err
	}
	return c.dequeuePurges(ctx, pass.purges, &result)
}

func (r *redaction) redactBatches(ctx context.Context) error {
	for options := (client.ListOptions{Prefix: r.getKey(logDirectory)}); ; {
		page, err := r.Store.List(ctx, r.AuditBucket, options)
		tasks, taskContext := errgroup.WithContext(ctx)
		tasks.SetLimit(copyConcurrency)
		for _, info := range page.Tiles {
			tasks.Go(func() error { return r.redactBatch(taskContext, info.Key) })
		}
		if options.StartAfter, err = page.NextStartAfter, errors.Join(err, tasks.Wait()); err != nil || options.StartAfter == "" {
			return err
		}
	}
}

func (r *redaction) redactBatch(ctx context.Context, copyKey string) error {
	content, info, err := r.Store.Get(ctx, r.AuditBucket, copyKey)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrLost) {
		return nil
	} else if err != nil {
		return err
	}
	listOriginalNames := sync.OnceValues(func() (map[bucketName]bool, error) { return r.listOriginalNames(ctx, copyKey) })
	var redacted []byte
	for line := range bytes.Lines(content) {
		var name bucketName
		if err := json.Unmarshal(line, &name); err != nil {
			return fmt.Errorf("decode %q: %w", copyKey, err)
		}
		if index := slices.IndexFunc(r.purges, name.isSelectedBy); index >= 0 {
			original, err := listOriginalNames()
			isErased := !original[name]
			if err == nil && original == nil {
				isErased, err = r.isDead(ctx, name)
			}
			if err == nil && isErased {
				line, err = audit.RedactJSON(line, len(r.purges[index].Prefix))
			}
			if err != nil {
				return fmt.Errorf("redact %q: %w", copyKey, err)
			}
		}
		redacted = append(redacted, line...)
	}
	if bytes.Equal(redacted, content) {
		return nil
	}
	// The copy keeps its time, by which a lifecycle rule expires it.
	return r.putBatch(ctx, copyKey, redacted, info.ModifiedAt)
}

func (n bucketName) isSelectedBy(purge pendingPurge) bool {
	return n.Bucket == purge.Bucket && len(n.Name) > len(purge.Prefix) && strings.HasPrefix(n.Name, purge.Prefix) &&
		(!purge.IsWholeName || tile.Scope(purge.Prefix).Contains(n.Name))
}

// listOriginalNames returns nil if the source no longer has the batch. It keeps the names that are live, held or locked.
func (r *redaction) listOriginalNames(ctx context.Context, copyKey string) (map[bucketName]bool, error) {
	records, err := r.readRecords(ctx, strings.TrimSuffix(strings.TrimPrefix(copyKey, r.getKey(logDirectory)), batchSuffix))
	if err != nil || records == nil {
		return nil, err
	}
	names := map[bucketName]bool{}
	for _, record := range records {
		names[bucketName{record.Bucket, record.Slide}] = true
	}
	return names, nil
}

// isDead reports whether no key of the source starts with name.
func (r *redaction) isDead(ctx context.Context, name bucketName) (bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isDead, isChecked := r.isDeadByName[name]; isChecked {
		return isDead, nil
	}
	first, err := r.Source.SelectBucket(name.Bucket).FindEntry(ctx, name.Name)
	if err != nil && !s3client.IsNotFound(err) {
		return false, err
	}
	r.isDeadByName[name] = first == nil
	return first == nil, nil
}
