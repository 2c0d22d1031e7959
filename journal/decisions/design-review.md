# Review of the design as a whole

Checkpoints, rebalance, legal holds, the audit log, import, split payloads, proposal rounds and late writes were built
side by side. This review read them together, for what each does to the others. It is a reading, with tests only for what it found.

## Read

The changes to `checkpoint`, `recovery`, `journal`, `kv`, `replication`, `transfer`, `s3source`, `audit`, `auditlog`,
`authority` and certificate renewal; in `shard`, the state, the jobs, the sequencer, the catalog, and the write and read paths; the
client's reads, listings and writes; legal holds in `control`; and every change to an existing test.

Not read: `rpc`, `router`, `admission`, placement and read classification in `stripe`, `status`, `operations`, most of `s3` and of the
commands, the new tests and the manual.

## Found and fixed

| Fault | Cause | Test |
|---|---|---|
| A restore from a backup skipped every unreadable tile, printed "up to date", and exited with 0. | Import compares size, ETag and time. A tile that a recovery or a broken stripe has lost keeps all three. | `TestImportRestoresUnreadableTiles` |
| `renew` destroyed the private key if `certificate_file` and `key_file` were one file. The node could not start again. | The second write replaced the first. | `TestRenewalKeepsTheKeyInAFileThatHasTheCertificateToo` |

Options for the first:

- **Read every tile that looks current.** It finds all damage, but each backup run would read the whole backup.
- **A flag in the answer to Head.** It changes the read path, and says nothing about the pieces of a large object.
- **Ask for the list of unreadable tiles**, once, at the first tile that looks current. Chosen: it exists, covers all three cases, and
  costs one call for each shard of a healthy cluster. After a forced recovery it reads every index, in every run and partition; that is not measured at scale.

An import's credential may be limited to a bucket, so such an administrator now gets that bucket's part of the list. The cursor is a
key, and would have revealed those of other buckets: the node pages on until it has a key in the scope, or the end of a shard.
Under a legal hold, a put of equal content succeeds and replaces nothing, so the import reports those tiles as failures.

## Tests that had become weaker

- `checkpoint_bytes` included replaced parts, and the reclaim backlog left them out. The checks that the disks hold nothing but what the
  shards refer to would have passed if no part were ever freed. It now counts only the current checkpoint, and they still pass.
- `TestChunksOfLostEntriesStayUntilTheReport` had moved to level 1. It now runs at both levels.

The other changes are as strict as before. The first search of the linearizability check only drops unacknowledged puts that nothing has read, so
an order that it finds is valid, and a failure falls back to the full search. `TestBitRotNeverReachesAReader` skips checkpoint parts, because it would otherwise wipe more than two machines.

## Checks without a finding

`deadcode` finds nothing that tests do not reach either. Of 19 new repeats of 8 lines or more, those outside tests are imports, constants and
field lists. The source table has every package. The largest type under `shard` is the sequencer, with 38 methods.
The race detector now also runs on `audit`, `auditlog` and `checkpoint`.

## To simplify next

1. **Late writes.** Fences, deadlines, signatures, superseding, `OrderBeforeLastChange`, running batches and queries of other replicas all decide one question.
   The last wrong answers came from a write that succeeds and leaves no change. Logging every success would remove that kind.
2. **One reason to keep a segment.** Live bytes, references, pins, open writes, the vacated index and an unreported recovery are tested in different places.
   `recordFailure` also lifts the checkpoint's protection after 30 s, with a warning in `status` as the only trace.
3. **Clear the recovery mark.** It stays for good, so `unreadable`, and with it `import`, read every index ever after. A count of lost tiles in the totals would do.
4. **Names with two meanings:** checkpoint (of the index, and of the Raft log), hold (legal, and of nodes), key log (`checkpoint` and `sequencer`), and
   generation (recovery, journal extent, change log, catalog).
5. `audit.Actions` repeats the names of `control`'s requests as strings.
