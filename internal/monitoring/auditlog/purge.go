package auditlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A purge removes the names of deleted slides from the log. Each shard's leader has all nodes store their
// records, and rewrites its own batches. It then erases their old versions with the purged tiles.

const (
	// maxFlushedPurgeCount is the number of purges for which a node remembers that it has stored its records.
	maxFlushedPurgeCount = 64
	// From maxCheckedNameCount names on, a redaction forgets their liveness. It checks nameCheckConcurrency at a time.
	maxCheckedNameCount, nameCheckConcurrency = 1 << 14, 32
)

func (w *Writer) serveFlushForPurge(_ string, id protocol.RequestID) (struct{}, error) {
	w.mutex.Lock()
	isFlushed := slices.Contains(w.flushedPurges, id)
	w.mutex.Unlock()
	if isFlushed {
		return struct{}{}, nil
	}
	if !w.isResumed.Wait(context.Background(), w.Scheduler, flushTimeout) {
		return struct{}{}, ErrNotStored
	}
	if err := w.Flush(flushTimeout); err != nil {
		return struct{}{}, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushedPurges = append(w.flushedPurges[max(len(w.flushedPurges)-maxFlushedPurgeCount, 0):], id)
	return struct{}{}, nil
}

// FlushForPurge has every node store the records from before the purge id, and returns those that have not.
func (w *Writer) FlushForPurge(id protocol.RequestID) (pending []clustermap.NodeID) {
	nodes := w.GetMap().Nodes
	isFlushed := make([]bool, len(nodes))
	sched.RunParallel(w.Scheduler, len(nodes), func(index int) {
		if nodes[index].State == clustermap.NodeUp {
			_, err := rpc.CallJSON[struct{}](context.Background(), w.Transport, nodes[index].Address, rpc.MethodFlushForPurge, 3*flushTimeout, id)
			isFlushed[index] = err == nil
		}
	})
	for index, node := range nodes {
		if !isFlushed[index] && node.State != clustermap.NodeRemoved {
			pending = append(pending, node.ID)
		}
	}
	return pending
}

// redaction is the state of one Redact.
type redaction struct {
	scheduler    sched.Scheduler
	client       *client.Client
	request      *protocol.PurgeRequest
	holds        *clustermap.LegalHolds
	isDeadByName map[string]bool
}

// Redact removes the names that request selects, and that have no live tile and no hold, from the batches in keys.
// It leaves a locked log as it is.
func (w *Writer) Redact(keys tile.Range, request *protocol.PurgeRequest) error {
	ctx := context.Background()
	clusterMap, err := w.RefreshMap(ctx)
	if err != nil || clusterMap.Settings.IsAuditLocked {
		return err
	}
	days, err := listDays(ctx, w.Client)
	if err != nil {
		return err
	}
	current := &redaction{scheduler: w.Scheduler, client: w.Client, request: request, holds: clusterMap.LegalHolds, isDeadByName: map[string]bool{}}
	for _, day := range days {
		if start := tile.NewRoutingKey(tile.AuditBucket, day); tile.GetPrefixEnd(start) <= keys.Start || keys.End != "" && keys.End <= start {
			continue
		}
		isOwn := func(key string) (bool, error) { return keys.Contains(tile.NewRoutingKey(tile.AuditBucket, key)), nil }
		if err := readChunks(ctx, w.Client, client.ListOptions{Prefix: day}, isOwn, current.rewriteBatches); err != nil {
			return err
		}
	}
	return nil
}

func (r *redaction) rewriteBatches(batches []client.Result) error {
	if err := r.checkNames(batches); err != nil {
		return err
	}
	var rewritten []client.Tile
	for _, batch := range batches {
		if errors.Is(batch.Err, client.ErrLost) {
			continue
		}
		var data []byte
		err := batch.Err
		if err == nil {
			data, err = audit.RedactBatch(batch.Data, r.request.Bucket, r.request.Prefixes, r.isErasable)
		}
		if err != nil {
			return fmt.Errorf("redact the batch %s: %w", batch.Info.Key, err)
		}
		if data != nil {
			rewritten = append(rewritten, client.Tile{Key: batch.Info.Key, Data: data, Condition: client.Condition{IfMD5: &batch.Info.MD5}})
		}
	}
	for _, result := range r.client.Upload(context.Background(), tile.AuditBucket, rewritten) {
		if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
			return fmt.Errorf("rewrite the batch %s: %w", result.Info.Key, result.Err)
		}
	}
	return nil
}

// isSelected reports whether the purge of prefix erases name if that has no live tile.
func (r *redaction) isSelected(prefix, name string) bool {
	return (!r.request.IsWholeName || tile.Scope(prefix).Contains(name)) && r.holds.FindOverlap(r.request.Bucket, name) == nil
}

func (r *redaction) isErasable(prefix, name string) (bool, error) {
	return r.isSelected(prefix, name) && r.isDeadByName[name], nil
}

// checkNames adds the selected names of batches to isDeadByName. A name is dead if no key starts with it.
func (r *redaction) checkNames(batches []client.Result) error {
	if len(r.isDeadByName) >= maxCheckedNameCount {
		clear(r.isDeadByName)
	}
	var names []string
	collectName := func(prefix, name string) (bool, error) {
		if _, isChecked := r.isDeadByName[name]; !isChecked && r.isSelected(prefix, name) {
			names, r.isDeadByName[name] = append(names, name), false
		}
		return false, nil
	}
	for _, batch := range batches {
		// rewriteBatches reports a batch that cannot be read or decoded.
		if batch.Err == nil {
			_, _ = audit.RedactBatch(batch.Data, r.request.Bucket, r.request.Prefixes, collectName)
		}
	}
	isDead := make([]bool, len(names))
	var failure atomic.Pointer[error]
	sched.RunLimited(r.scheduler, len(names), nameCheckConcurrency, func(index int) {
		if failure.Load() != nil {
			return
		}
		page, err := r.client.List(context.Background(), r.request.Bucket, client.ListOptions{Prefix: names[index], Limit: 1})
		if isDead[index] = len(page.Tiles) == 0; err != nil {
			failure.Store(&err)
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	for index, name := range names {
		r.isDeadByName[name] = isDead[index]
	}
	return nil
}
