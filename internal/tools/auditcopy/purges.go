package auditcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
)

const (
	purgeDirectory = "pending-purges/"
	// purgeBatchSize prefixes of any length fit one purge.
	purgeBatchSize = 100
)

// pendingPurge is the content of a key in purgeDirectory.
type pendingPurge struct {
	Prefix      string `json:"prefix"`
	IsWholeName bool   `json:"is_whole_name"`
	key         string
}

// getPurgeKey returns keys that sort by the time of the source's receipt.
func (c *Copier) getPurgeKey(receivedAt time.Time) string {
	return c.getKey(purgeDirectory + receivedAt.UTC().Format("2006-01-02T15:04:05.000Z"))
}

// queuePurge ignores a receipt whose prefix a purge of a shorter one has erased, because that one includes it.
func (c *Copier) queuePurge(ctx context.Context, record *audit.Record, id string) error {
	if !c.RepeatsPurges || record.Action != audit.ActionPurgeReceipt || record.Bucket != c.SourceBucket || record.IsSummary || record.IsPurged() {
		return nil
	}
	var purge pendingPurge
	if err := json.Unmarshal([]byte(record.Detail), &purge); err != nil {
		return fmt.Errorf("decode the receipt of a purge: %w", err)
	}
	purge.Prefix = record.Slide
	content, _ := json.Marshal(purge) // It has plain values.
	_, err := c.Store.Put(ctx, c.AuditBucket, client.Tile{Key: c.getPurgeKey(record.LastAt) + "_" + id, Data: content})
	return err
}

// RepeatPurges runs the queued purges from before deletedUntil, a time of the source up to which all deletes have been
// copied. A purge waits while the destination holds a key under its prefix, or retains one for a restore.
func (c *Copier) RepeatPurges(ctx context.Context, deletedUntil time.Time) error {
	bucket, err := c.Store.GetBucket(ctx, c.DestinationBucket)
	if err != nil {
		return err
	}
	end := min(c.getPurgeKey(deletedUntil), c.getPurgeKey(time.Now().Add(-bucket.Policy.UndeletePeriod)))
	for options := (client.ListOptions{Prefix: c.getKey(purgeDirectory), Limit: purgeBatchSize}); ; {
		page, err := c.Store.List(ctx, c.AuditBucket, options)
		if err != nil {
			return err
		}
		due := slices.DeleteFunc(page.Tiles, func(info client.Info) bool { return info.Key >= end })
		batches := map[bool][]pendingPurge{}
		for _, info := range due {
			if purge, isReady, err := c.checkPurge(ctx, info.Key); err != nil {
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

func (c *Copier) checkPurge(ctx context.Context, key string) (purge pendingPurge, isReady bool, err error) {
	content, _, err := c.Store.Get(ctx, c.AuditBucket, key)
	if purge.key = key; err == nil {
		err = json.Unmarshal(content, &purge)
	}
	if err != nil {
		return purge, false, fmt.Errorf("read %q: %w", key, err)
	}
	err = c.Store.CheckDeletable(ctx, client.LegalHold{Bucket: c.DestinationBucket, Prefix: purge.Prefix, IsPartial: !purge.IsWholeName})
	if errors.Is(err, client.ErrLegalHold) {
		return purge, false, nil
	} else if err != nil {
		return purge, false, err
	}
	if err = c.checkNotRetained(ctx, purge); errors.Is(err, errRetained) {
		return purge, false, nil
	}
	return purge, err == nil, err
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

// runPurges leaves purges in the queue while a node may still have their tiles.
func (c *Copier) runPurges(ctx context.Context, purges []pendingPurge) error {
	var prefixes, keys []string
	for _, purge := range purges {
		prefixes, keys = append(prefixes, purge.Prefix), append(keys, purge.key)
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
	} else if pending := results[0].PendingNodes; len(pending) > 0 {
		return fmt.Errorf("the nodes %v have not confirmed a purge", pending)
	}
	c.Logger.Info("repeated purges of the source", "count", len(purges))
	for _, result := range c.Store.DeleteBatch(ctx, c.AuditBucket, keys) {
		err = errors.Join(err, result.Err)
	}
	return err
}
