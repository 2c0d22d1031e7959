package auditlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
	"stripeseal/internal/audit"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/rpc"
	"stripeseal/internal/tile"
)

// A stripe that has lost too many chunks keeps the health unavailable while it has a live tile. No credential
// can delete a batch, so a node replaces one with a gap, if it cannot read it either. A cache can still
// serve a batch on a missing chunk, which repair cannot move. A node writes that batch again.

const (
	// methodRewrite and methodDiscard take the key of a batch, and have no response.
	methodRewrite  = 118 | rpc.Public
	methodDiscard  = 119 | rpc.Public
	discardTimeout = 30 * time.Second
)

// authorizeDiscard returns the event of a successful discard by sender. It records a denial.
func (w *Writer) authorizeDiscard(sender rpc.Sender) (audit.Event, error) {
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionDiscardRecords, Outcome: audit.OutcomeOK}
	if credential := w.GetMap().Credentials[sender.AccessKey]; sender.AccessKey != "" && !credential.Allows(clustermap.VerbAdmin, "", "") {
		event.Outcome = audit.OutcomeDenied
		w.Recorder.AddAct(event, nil)
		return event, errors.New("access denied: discarding audit records needs the verb admin, without a bucket or prefix")
	}
	return event, nil
}

// rewriteBatch stores the content of a batch again, unless a purge or an expiry has changed it since the read.
func (w *Writer) rewriteBatch(sender rpc.Sender, key string) (struct{}, error) {
	if _, err := w.authorizeDiscard(sender); err != nil {
		return struct{}{}, err
	}
	ctx := context.Background()
	data, info, err := w.Client.Get(ctx, tile.AuditBucket, key)
	if err == nil {
		_, err = w.Client.Put(ctx, tile.AuditBucket, client.Tile{Key: key, Data: data, Condition: client.Condition{IfMD5: &info.MD5}})
	}
	return struct{}{}, err
}

func (w *Writer) discardBatch(sender rpc.Sender, key string) (struct{}, error) {
	event, err := w.authorizeDiscard(sender)
	if err != nil {
		return struct{}{}, err
	}
	ctx := context.Background()
	info, err := w.Client.Head(ctx, tile.AuditBucket, key)
	if err != nil {
		return struct{}{}, err
	}
	if _, _, err := w.Client.Get(ctx, tile.AuditBucket, key); !errors.Is(err, client.ErrUnavailable) {
		return struct{}{}, errors.Join(errors.New("the batch is not unreadable"), err)
	}
	gap, err := newBatchGap(key, "an administrator has discarded an unreadable batch of the node's records")
	if err != nil {
		return struct{}{}, err
	}
	_, err = w.Client.Put(ctx, tile.AuditBucket, client.Tile{Key: key, Data: audit.EncodeRecord(gap), Condition: client.Condition{IfMD5: &info.MD5}})
	if err != nil {
		event.Outcome = audit.OutcomeUnknown
	}
	w.Recorder.AddAct(event, map[string]any{"batch": key})
	return struct{}{}, err
}

// newBatchGap returns the record that stands for the batch with key.
func newBatchGap(key, reason string) (audit.Record, error) {
	parsed, err := parseKey(key)
	gap := audit.Record{FirstAt: parsed.firstAt, LastAt: parsed.cutAt.Add(time.Second), Node: parsed.node, Event: gapEvent, Count: 1}
	gap.Detail = fmt.Sprintf(`{"node":%d,"reason":%q}`, parsed.node, reason)
	return gap, err
}

// DiscardUnreadable replaces each batch of the period of filter that cannot be read with a gap, and returns their count.
// It rewrites the readable batches among the tiles on missing chunks, which visitUnreadable visits.
func DiscardUnreadable(ctx context.Context, connection *client.Client, transport rpc.Transport, addresses []string, filter Filter,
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
		for _, batch := range batches {
			switch key := batch.Info.Key; {
			case batch.Err == nil && isOnMissingChunk[key]:
				if err := callBatchMethod(ctx, transport, addresses, methodRewrite, key); err != nil {
					return fmt.Errorf("rewrite the batch %s, which only a cache has: %w", key, err)
				}
			case batch.Err != nil && !errors.Is(batch.Err, client.ErrLost):
				if err := callBatchMethod(ctx, transport, addresses, methodDiscard, key); err != nil {
					return fmt.Errorf("discard the batch %s: %w", key, err)
				}
				count++
			}
		}
		return nil
	})
	return count, errors.Join(err, listError)
}

func callBatchMethod(ctx context.Context, transport rpc.Transport, addresses []string, method rpc.Method, key string) (err error) {
	for _, address := range addresses {
		if _, err = rpc.CallJSON[struct{}](ctx, transport, address, method, discardTimeout, key); !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	return err
}
