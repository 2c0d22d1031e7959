package auditlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/rpc"
)

// A stripe that has lost too many chunks keeps the health unavailable while it has a live tile. No credential
// can delete a batch, so a node replaces one with a gap, if it cannot read it either and its chunks cannot return.
// A cache can still serve a batch on a missing chunk, which repair cannot move. A node writes that batch again.

const (
	replaceTimeout = 30 * time.Second
	// replaceConcurrency is the number of batches that are replaced at a time. A failed read takes the client's whole timeout.
	replaceConcurrency = 256
)

type replacement struct {
	// IsGap is false if the batch was written again with its content.
	IsGap bool `json:"is_gap"`
}

// replaceBatch changes nothing if a purge or an expiry has changed the batch since its read.
func (w *Writer) replaceBatch(sender rpc.Sender, key string) (replacement, error) {
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionDiscardRecords, Outcome: audit.OutcomeOK}
	if credential := w.GetMap().Credentials[sender.AccessKey]; sender.AccessKey != "" && !credential.Allows(clustermap.VerbAdmin, "", "") {
		event.Outcome = audit.OutcomeDenied
		w.Recorder.AddAct(event, nil)
		return replacement{}, errors.New("access denied: discarding audit records needs the verb admin, without a bucket or prefix")
	}
	ctx := context.Background()
	info, err := w.Client.Head(ctx, tile.AuditBucket, key)
	if err != nil {
		return replacement{}, err
	}
	putBatch := func(data []byte) error {
		_, err := w.Client.Put(ctx, tile.AuditBucket, client.Tile{Key: key, Data: data, Condition: client.Condition{IfMD5: &info.MD5}})
		return err
	}
	// The read follows the check, so it succeeds if the check has missed the return of a node.
	lossErr := w.checkLoss(ctx, key)
	switch data, _, err := w.Client.Get(ctx, tile.AuditBucket, key); {
	case err == nil:
		return replacement{}, putBatch(data)
	case !errors.Is(err, client.ErrUnavailable):
		return replacement{}, err
	case lossErr != nil:
		return replacement{}, lossErr
	}
	gap, err := newBatchGap(key, discardedBatchReason)
	if err != nil {
		return replacement{}, err
	}
	if err = putBatch(audit.EncodeRecord(gap)); err != nil {
		event.Outcome = audit.OutcomeUnknown
	}
	w.Recorder.AddAct(event, map[string]any{"batch": key})
	return replacement{IsGap: true}, err
}

// checkLoss returns nil only if too many chunks of a batch are on removed nodes, or missing on running ones.
func (w *Writer) checkLoss(ctx context.Context, key string) error {
	isLost, err := w.IsTileLost(ctx, tile.AuditBucket, key)
	if err != nil {
		return err
	}
	if err := w.GetMap().CheckLossesAreFinal(); err != nil {
		return err
	}
	if !isLost {
		return errors.New("its chunks are not known to be lost; start the nodes that are down, or remove those whose disks are destroyed")
	}
	return nil
}

// newBatchGap returns the record that stands for the batch with key.
func newBatchGap(key, reason string) (audit.Record, error) {
	parsed, err := parseKey(key)
	gap := audit.Record{FirstAt: parsed.firstAt, LastAt: parsed.cutAt.Add(time.Second), Node: parsed.node, Event: gapEvent, Count: 1}
	gap.Detail = fmt.Sprintf(`{"node":%d,"reason":%q}`, parsed.node, reason)
	return gap, err
}

// DiscardUnreadable replaces each batch of the period of filter whose chunks are lost with a gap, and returns their count.
// It rewrites the readable batches among the tiles on missing chunks, which visitUnreadable visits.
func DiscardUnreadable(ctx context.Context, scheduler sched.Scheduler, connection *client.Client, transport rpc.Transport, addresses []string, filter Filter,
	visitUnreadable func(visit func(bucket, key string)) error,
) (count int, err error) {
	isOnMissingChunk := map[string]bool{}
	// A shard whose listing fails does not keep the batches of the other shards from being replaced.
	listError := visitUnreadable(func(bucket, key string) {
		if bucket == tile.AuditBucket {
			isOnMissingChunk[key] = true
		}
	})
	needsBatch := func(key string) (bool, error) {
		parsed, err := parseKey(key)
		return filter.needsBatch(parsed), err
	}
	err = readChunks(ctx, connection, client.ListOptions{StartAfter: formatKeyTime(filter.Since)}, needsBatch, func(batches []client.Result) error {
		batches = slices.DeleteFunc(batches, func(batch client.Result) bool {
			return errors.Is(batch.Err, client.ErrLost) || batch.Err == nil && !isOnMissingChunk[batch.Info.Key]
		})
		for group := range slices.Chunk(batches, replaceConcurrency) {
			if slices.ContainsFunc(group, func(batch client.Result) bool { return batch.Err != nil }) {
				if err := status.Collect(ctx, scheduler, transport, addresses).CheckDisksInService(); err != nil {
					return err
				}
			}
			results, failures := make([]replacement, len(group)), make([]error, len(group))
			sched.RunParallel(scheduler, len(group), func(index int) {
				results[index], failures[index] = callReplace(ctx, transport, addresses, group[index].Info.Key)
			})
			count += len(slices.DeleteFunc(results, func(result replacement) bool { return !result.IsGap }))
			if err := cmp.Or(failures...); err != nil {
				return err
			}
		}
		return nil
	})
	return count, errors.Join(err, listError)
}

func callReplace(ctx context.Context, transport rpc.Transport, addresses []string, key string) (result replacement, err error) {
	for _, address := range addresses {
		if result, err = rpc.CallJSON[replacement](ctx, transport, address, rpc.MethodReplaceAuditBatch, replaceTimeout, key); !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	if err != nil {
		return result, fmt.Errorf("replace the batch %s: %w", key, err)
	}
	return result, nil
}
