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
// can delete a batch, so a node replaces one with a gap, if it cannot read it either.

const (
	// methodDiscard takes the key of a batch, and has no response.
	methodDiscard  = 119 | rpc.Public
	discardTimeout = 30 * time.Second
)

func (w *Writer) discardBatch(sender rpc.Sender, key string) (struct{}, error) {
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionDiscardRecords, Outcome: audit.OutcomeOK}
	if credential := w.GetMap().Credentials[sender.AccessKey]; sender.AccessKey != "" && !credential.Allows(clustermap.VerbAdmin, "", "") {
		event.Outcome = audit.OutcomeDenied
		w.Recorder.AddAct(event, nil)
		return struct{}{}, errors.New("access denied: discarding audit records needs the verb admin, without a bucket or prefix")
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

// DiscardUnreadable replaces each batch of the period of filter whose chunks are missing with a gap.
func DiscardUnreadable(ctx context.Context, connection *client.Client, transport rpc.Transport, addresses []string, filter Filter) (count int, err error) {
	needsBatch := func(key string) (bool, error) {
		parsed, err := parseKey(key)
		return filter.needsBatch(parsed), err
	}
	err = readChunks(ctx, connection, client.ListOptions{StartAfter: formatKeyTime(filter.Since)}, needsBatch, func(batches []client.Result) error {
		for _, batch := range batches {
			if batch.Err == nil || errors.Is(batch.Err, client.ErrLost) {
				continue
			}
			if err := callDiscard(ctx, transport, addresses, batch.Info.Key); err != nil {
				return fmt.Errorf("discard the batch %s: %w", batch.Info.Key, err)
			}
			count++
		}
		return nil
	})
	return count, err
}

func callDiscard(ctx context.Context, transport rpc.Transport, addresses []string, key string) (err error) {
	for _, address := range addresses {
		if _, err = rpc.CallJSON[struct{}](ctx, transport, address, methodDiscard, discardTimeout, key); !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	return err
}
