package auditlog

import (
	"errors"
	"fmt"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const maxReceiptIDLength = 32

// logPurge serves rpc.MethodLogPurge. The counts and the nodes are as the sender has collected them.
func (w *Writer) logPurge(sender rpc.Sender, receipt protocol.PurgeReceipt) (protocol.PurgeReceipt, error) {
	clusterMap := w.GetMap()
	credential := clusterMap.Credentials[sender.AccessKey]
	if sender.AccessKey != "" && !credential.Allows(clustermap.VerbAdmin, receipt.Bucket, receipt.Prefix) {
		w.Recorder.AddAct(audit.Event{
			Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionPurge, Outcome: audit.OutcomeDenied,
			Bucket: receipt.Bucket, Slide: receipt.Prefix, IsPrefix: true,
		}, nil)
		return receipt, errors.New("access denied: the credential may not purge this prefix")
	}
	if len(receipt.ID) > maxReceiptIDLength || len(receipt.Prefix) > tile.MaxKeyLength || len(receipt.Bucket) > tile.MaxKeyLength ||
		len(receipt.ConfirmedNodes)+len(receipt.PendingNodes)+len(receipt.RemovedNodes) > 2*len(clusterMap.Nodes) {
		return receipt, fmt.Errorf("the receipt has an ID above %d bytes, a name above %d bytes, or too many nodes", maxReceiptIDLength, tile.MaxKeyLength)
	}
	receipt.AccessKey, receipt.Owner, receipt.Source, receipt.IsLogged = sender.AccessKey, credential.Owner, sender.Source, false
	// Only the event has the prefix, so that a purge of a shorter one can remove it.
	detail := receipt
	detail.Prefix = ""
	w.Recorder.AddAct(audit.Event{
		Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionPurgeReceipt, Outcome: audit.OutcomeOK,
		Bucket: receipt.Bucket, Slide: receipt.Prefix, IsPrefix: true,
	}, detail)
	receipt.IsLogged = w.flushKinds(flushTimeout, kindActs) == nil
	return receipt, nil
}
