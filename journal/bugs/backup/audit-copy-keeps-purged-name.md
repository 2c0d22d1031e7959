# The backup's copy of the audit log kept a purged name

- **Found by** a model that read the code (O20).
- **Cause:** A batch was copied once, and the source rewrites its batches in a purge.
- **Fix:** With `--copy purges`, each receipt queues a pass over the copy, followed by a purge of the audit bucket. The source's batch decides which names go, so live, held and locked ones stay. For a batch that has expired there, a listing decides.
- **Rejected:** Copying the batches again would let the main site rewrite any record of the copy, and miss the expired ones.
- **Cost:** A pass reads the whole copy, and delays the copies of new batches meanwhile. Without `--copy purges`, the backup keeps the purged tiles and the names alike.
- **Test:** `TestFollowerRepeatsAPurgeAfterTheUndeletePeriod`.

## The follower itself wrote the name into the main site's log again

That test found it. After a purge, the follower lists each of the backup's slides at the source, and the gateway recorded these listings by name. So did each restart of `upload --watch` with the files of a purged slide (read, not run).
A listing of ranges, a comparison of ETags and a read of states now name only the slides that they find, and the follower looks up its incomplete slides by their states. A source of version 3 still records them.
