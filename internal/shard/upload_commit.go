package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// failSecondCommit gives the commit of an upload a condition that never holds, if that upload has already written its key.
// An upload stays open for a while after its commit, and the collector keeps the pieces of only one of its objects.
//
// The write's fence covers the commits that are accepted after this check.
func failSecondCommit(term *leadership.Term, removed *removedUploads, write *ordering.Write) error {
	mutation := &write.Mutations[0]
	manifest, _ := tile.SplitManifest(mutation.Info.Attributes)
	if manifest == nil || mutation.Kind != protocol.MutationPut || tile.IsInternalBucket(write.Bucket) {
		return nil
	}
	key, uploadID := write.Keys[0], tile.GetUploadID(manifest)
	term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool { return slices.Contains(earlier.Keys, key) })
	var isStored bool
	err := term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { isStored = findUploadManifest(reader, key, uploadID) != nil })
	if _, isRemoved, _ := removed.findUpload(key, uploadID); isStored || isRemoved {
		mutation.Condition, mutation.ExpectedMD5 = protocol.ConditionMD5, protocol.CopyProbeMD5
	}
	return err
}

// findUploadManifest returns the manifest of the tile or the version of key that an upload has written, or nil.
func findUploadManifest(reader *tileindex.Reader, key tile.RoutingKey, uploadID string) (found []byte) {
	takeManifest := func(record *tileindex.Record) bool {
		if manifest, _ := tile.SplitManifest(record.Entry.Info.Attributes); tile.GetUploadID(manifest) == uploadID {
			found = manifest
		}
		return found != nil
	}
	if !takeManifest(new(tileindex.ReadRecord(reader, key))) {
		reader.VisitVersions(tile.GetKeyRange(key))(func(version *tileindex.Record) bool { return !takeManifest(version) })
	}
	return found
}
