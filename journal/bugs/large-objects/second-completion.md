# Two completions of one upload both succeeded, and a retained object lost its pieces

- **Found by** a tester, a model, in about 1 of 200 races of completions with different parts.
- **Cause.** An upload stays open between its commit and the delete of its record, so a second commit could overwrite the first. The collector keeps the pieces of only one version of an upload.
- **Fix.** The key's leader fails the condition of a commit whose upload is in the key, in its versions or among the node's recent removals (`failSecondCommit`). The fence covers later commits.
  No completion is superseded any more, since it would then succeed without leaving that evidence.
- **Rejected.** A check in the client costs two round trips, and misses programs that were built with an earlier one. A claim in the upload's own shard would block another list of parts after a 412.
- **Cost.** One index read for each commit. A late completion of a contended key gets 503 instead of being superseded.
- **Not covered.** Without an undelete period, a leader that has restarted does not know an object that was deleted while its upload stayed open. A second completion then stores it again, with all its pieces.
- **Test.** `TestOnlyOneCompletionOfAnUploadSucceeds`.
