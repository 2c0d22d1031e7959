package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

// purge serves rpc.MethodPurge.
func (l *leader) purge(sender caller, request *protocol.PurgeRequest) (codec.Encodable, error) {
	if err := l.checkPurge(sender, request); err != nil {
		return nil, err
	}
	return l.jobs.Purger.PollPurge(sender.clusterMap, request, l.service.AuditLog)
}

// servePurgeCheck serves rpc.MethodCheckPurge.
func (l *leader) servePurgeCheck(sender caller, request *protocol.PurgeRequest) (codec.Encodable, error) {
	verbs := sender.clusterMap.Credentials[sender.accessKey].Verbs
	mayFreePieces := sender.accessKey == "" || slices.Contains(verbs, clustermap.VerbRead) && slices.Contains(verbs, clustermap.VerbDelete)
	if request.HasUploads && !mayFreePieces {
		return nil, protocol.NewError(protocol.StatusDenied, "access key %q needs the verbs read and delete to purge large objects or uploads", sender.accessKey)
	}
	l.term.Sequencer.AdvanceFence()
	request.VersionBound = l.term.GetVersionID()
	return &protocol.PurgeResponse{}, l.checkPurge(sender, request)
}

// checkPurge returns the denial of request, which it limits to the sender's scope.
func (l *leader) checkPurge(sender caller, request *protocol.PurgeRequest) error {
	scope := tile.Scope(sender.clusterMap.Credentials[sender.accessKey].Prefix)
	for _, prefix := range request.Prefixes {
		if err := sender.authorize(clustermap.VerbAdmin, request.Bucket, prefix); err != nil {
			return err
		}
		request.IsWholeName = request.IsWholeName || !scope.ContainsPrefix(prefix)
	}
	if err := l.term.ReadConfirmed(func() error { return nil }); err != nil || !l.jobs.HasVersions() {
		return err
	}
	holds, err := l.writer.holds.getHolds(sender.clusterMap)
	if err != nil {
		return err
	}
	return l.jobs.Purger.CheckLockedVersions(request, holds)
}
