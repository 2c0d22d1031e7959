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
// can write a batch, so a node writes it again: unchanged, or as a gap if it cannot read it.

const (
	// methodRewrite takes the key of a batch, and returns whether it has become a gap.
	methodRewrite  = 119 | rpc.Public
	rewriteTimeout = 30 * time.Second
)

func (w *Writer) rewriteBatch(sender rpc.Sender, key string) (isDiscarded bool, err error) {
	if credential := w.GetMap().Credentials[sender.AccessKey]; sender.AccessKey != "" && !credential.Allows(clustermap.VerbAdmin, "", "") {
		return false, errors.New("access denied: discarding audit records needs the verb admin, without a bucket or prefix")
	}
	ctx := context.Background()
	info, err := w.Client.Head(ctx, tile.AuditBucket, key)
	if err != nil {
		return false, err
	}
	putBatch := func(data []byte) error {
		_, err := w.Client.Put(ctx, tile.AuditBucket, client.Tile{Key: key, Data: data, Condition: client.Condition{IfMD5: &info.MD5}})
		return err
	}
	data, _, err := w.Client.Get(ctx, tile.AuditBucket, key)
	if err == nil {
		return false, putBatch(data)
	}
	if !errors.Is(err, client.ErrUnavailable) {
		return false, err
	}
	gap, err := newBatchGap(key, "an administrator has discarded an unreadable batch of the node's records")
	if err != nil {
		return false, err
	}
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionDiscardRecords, Outcome: audit.OutcomeOK}
	err = putBatch(audit.EncodeRecord(gap))
	if err != nil {
		event.Outcome = audit.OutcomeUnknown
	}
	w.Recorder.AddAct(event, map[string]any{"batch": key})
	return true, err
}

// newBatchGap returns the record that stands for the batch with key.
func newBatchGap(key, reason string) (audit.Record, error) {
	parsed, err := parseKey(key)
	gap := audit.Record{FirstAt: parsed.firstAt, LastAt: parsed.cutAt.Add(time.Second), Node: parsed.node, Event: gapEvent, Count: 1}
	gap.Detail = fmt.Sprintf(`{"node":%d,"reason":%q}`, parsed.node, reason)
	return gap, err
}

// DiscardUnreadable replaces the unreadable batches of the period of filter with gaps, and moves the others to new stripes.
func DiscardUnreadable(ctx context.Context, connection *client.Client, transport rpc.Transport, addresses []string, filter Filter) (count int, err error) {
	err = readChunks(ctx, connection, client.ListOptions{StartAfter: formatKeyTime(filter.Since)}, filter.needsBatch, func(batches []client.Result) error {
		for _, batch := range batches {
			isDiscarded, err := callRewrite(ctx, transport, addresses, batch)
			if err != nil {
				return fmt.Errorf("rewrite the batch %s: %w", batch.Info.Key, err)
			}
			if isDiscarded {
				count++
			}
		}
		return nil
	})
	return count, err
}

// callRewrite leaves out a batch whose content is lost, which is in no stripe.
func callRewrite(ctx context.Context, transport rpc.Transport, addresses []string, batch client.Result) (isDiscarded bool, err error) {
	if errors.Is(batch.Err, client.ErrLost) {
		return false, nil
	}
	for _, address := range addresses {
		isDiscarded, err = rpc.CallJSON[bool](ctx, transport, address, methodRewrite, rewriteTimeout, batch.Info.Key)
		if !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	return isDiscarded, err
}
