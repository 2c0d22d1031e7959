package auditcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
)

const (
	purgeDirectory = "pending-purges/"
	// purgeBatchSize prefixes of any length fit one purge.
	purgeBatchSize = 100
)

// pendingPurge is the content of a key in purgeDirectory or redactionDirectory.
type pendingPurge struct {
	Bucket      string `json:"bucket"`
	Prefix      string `json:"prefix"`
	IsWholeName bool   `json:"is_whole_name"`
	key         string
}

// getQueueKey returns keys that sort by the time of the source's receipt.
func (c *Copier) getQueueKey(directory string, receivedAt time.Time) string {
	return c.getKey(directory + receivedAt.UTC().Format("2006-01-02T15:04:05.000Z"))
}

// queuePurge ignores a receipt whose prefix a purge of a shorter one has erased, because that one includes it.
func (c *Copier) queuePurge(ctx context.Context, record *audit.Record, id string) error {
	if !c.RepeatsPurges || record.Action != audit.ActionPurgeReceipt || record.IsSummary || record.IsPurged() {
		return nil
	}
	var purge pendingPurge
	if err := json.Unmarshal([]byte(record.Detail), &purge); err != nil {
		return fmt.Errorf("decode the receipt of a purge: %w", err)
	}
	purge.Bucket, purge.Prefix = record.Bucket, record.Slide
	content, _ := json.Marshal(purge) // It has plain values.
	_, err := c.Store.Put(ctx, c.AuditBucket, client.Tile{Key: c.getQueueKey(redactionDirectory, record.LastAt) + "_" + id, Data: content})
	if err == nil && record.Bucket == c.SourceBucket {
		_, err = c.Store.Put(ctx, c.AuditBucket, client.Tile{Key: c.getQueueKey(purgeDirectory, record.LastAt) + "_" + id, Data: content})
	}
	return err
}

// RepeatPurges runs the queued purges from before deletedUntil, a time of the source up to which all deletes have been
// copied, except in protectedDirectories. A purge waits while the destination holds a key under its prefix, retains one
// for a restore, or may have one whose delete it has denied.
// The copied log loses the purged names at the same time, whether or not a purge waits.
func (c *Copier) RepeatPurges(ctx context.Context, deletedUntil time.Time, protectedDirectories []string) error {
	bucket, err := c.Store.GetBucket(ctx, c.DestinationBucket)
	if err != nil {
		return err
	}
	dueAt := slices.MinFunc([]time.Time{deletedUntil, time.Now().Add(-bucket.Policy.UndeletePeriod)}, time.Time.Compare)
	return errors.Join(c.runDuePurges(ctx, c.getQueueKey(purgeDirectory, dueAt), protectedDirectories), c.redactLog(ctx, dueAt))
}

// runDuePurges takes the queued keys before end.
func (c *Copier) runDuePurges(ctx context.Context, end string, protectedDirectories []string) error {
	for options := (client.ListOptions{Prefix: c.getKey(purgeDirectory), Limit: purgeBatchSize}); ; {
		page, err := c.Store.List(ctx, c.AuditBucket, options)
		if err != nil {
			return err
		}
		due := slices.DeleteFunc(page.Tiles, func(info client.Info) bool { return info.Key >= end })
		batches := map[bool][]pendingPurge{}
		queued, err := c.readPurges(ctx, due)
		if err != nil {
			return err
		}
		for _, purge := range queued {
			if isReady, err := c.checkPurge(ctx, purge, protectedDirectories); err != nil {
				return err
			} else if isReady {
				batches[purge.IsWholeName] = append(batches[purge.IsWholeName], purge)
			}
		}
		for _, purges := range batches {
			if err := c.runPurges(ctx, purges); err != nil {
				return err
			}
		}
		if options.StartAfter = page.NextStartAfter; len(due) < purgeBatchSize || options.StartAfter == "" {
			return nil
		}
	}
}

// readPurges returns the entries of a queue. It leaves out those that are lost for good, which `stripeseal unreadable` lists.
func (c *Copier) readPurges(ctx context.Context, entries []client.Info) (purges []pendingPurge, _ error) {
	for _, entry := range entries {
		content, _, err := c.Store.Get(ctx, c.AuditBucket, entry.Key)
		if errors.Is(err, client.ErrLost) {
			if err = c.queueAgain(ctx, entry.Key); err == nil {
				content, _, err = c.Store.Get(ctx, c.AuditBucket, entry.Key)
			}
		}
		if errors.Is(err, client.ErrLost) {
			c.Logger.Warn("a queued purge is lost, and the source no longer has its receipt; repeat it and delete the key", "bucket", c.AuditBucket, "key", entry.Key)
			continue
		}
		purge := pendingPurge{key: entry.Key}
		if err == nil {
			err = json.Unmarshal(content, &purge)
		}
		if err != nil {
			return nil, fmt.Errorf("read %q: %w", entry.Key, err)
		}
		purges = append(purges, purge)
	}
	return purges, nil
}

// queueAgain rewrites the entries of the receipt that entryKey names, if the source still has it.
func (c *Copier) queueAgain(ctx context.Context, entryKey string) error {
	_, id, _ := strings.Cut(path.Base(entryKey), "_")
	batchKey := parseBatchKey(id)
	records, err := c.readRecords(ctx, batchKey)
	for index := range records {
		if formatRecordID(batchKey, index) == id {
			return c.queuePurge(ctx, &records[index], id)
		}
	}
	return err
}

func (c *Copier) checkPurge(ctx context.Context, purge pendingPurge, protectedDirectories []string) (isReady bool, err error) {
	for _, directory := range protectedDirectories {
		if clustermap.ArePrefixesNested(directory, purge.Prefix) {
			page, err := c.Store.List(ctx, c.DestinationBucket, client.ListOptions{Prefix: max(directory, purge.Prefix), Limit: 1})
			if err != nil || len(page.Tiles) > 0 {
				return false, err
			}
		}
	}
	err = c.Store.CheckDeletable(ctx, client.LegalHold{Bucket: c.DestinationBucket, Prefix: purge.Prefix, IsPartial: !purge.IsWholeName})
	if errors.Is(err, client.ErrLegalHold) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err = c.checkNotRetained(ctx, purge); errors.Is(err, errRetained) {
		return false, nil
	}
	return err == nil, err
}

var errRetained = errors.New("the destination retains a tile under the prefix of a purge")

func (c *Copier) checkNotRetained(ctx context.Context, purges ...pendingPurge) error {
	for _, purge := range purges {
		retained, err := c.Store.ListRetained(ctx, c.DestinationBucket, client.Selection{Prefix: purge.Prefix, IsPartial: !purge.IsWholeName})
		if err != nil || len(retained) > 0 {
			return cmp.Or(err, errRetained)
		}
	}
	return nil
}

func (c *Copier) runPurges(ctx context.Context, purges []pendingPurge) error {
	var prefixes []string
	for _, purge := range purges {
		prefixes = append(prefixes, purge.Prefix)
	}
	slices.Sort(prefixes)
	if err := router.RunFenceCheck(ctx); err != nil {
		return err
	}
	// A follower may delete a tile at any time.
	checked := router.WithTargetCheck(ctx, func() error { return c.checkNotRetained(ctx, purges...) })
	results, err := c.Store.PurgeBatch(checked, c.DestinationBucket, slices.Compact(prefixes), !purges[0].IsWholeName)
	if errors.Is(err, errRetained) {
		return nil
	}
	if err != nil {
		return err
	}
	c.Logger.Info("repeated purges of the source", "count", len(purges))
	return c.dequeuePurges(ctx, purges, &results[0])
}

// dequeuePurges leaves purges in the queue while a node may still have what they erase.
func (c *Copier) dequeuePurges(ctx context.Context, purges []pendingPurge, result *client.PurgeResult) (err error) {
	if len(result.PendingNodes) > 0 {
		return fmt.Errorf("the nodes %v have not confirmed a purge", result.PendingNodes)
	}
	var keys []string
	for _, purge := range purges {
		keys = append(keys, purge.key)
	}
	for _, result := range c.Store.DeleteBatch(ctx, c.AuditBucket, keys) {
		err = errors.Join(err, result.Err)
	}
	return err
}
