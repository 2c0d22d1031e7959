# Writes and retries: the state of each known bug

A fixer, a model, ran each case on c9ba4a74 as separate processes. Paths are under `journal/bugs/`.

| Bug | State | Evidence |
|---|---|---|
| Forked pyarrow workers repeat an ID | [Fixed](write-ordering/forked-invocation-ids.md) | `forked_sdk_write_has_no_effect` passes. |
| The AWS CLI's retry undoes a later write | [Fixed](write-ordering/retry-without-an-id.md). Later finds are there too, except for a [superseded write](write-ordering/repetition-supersedes-later-write.md) and a [resent RPC](write-ordering/resent-rpc-counts-as-an-attempt.md) | `cli_retry_applies_twice` passes, and the testers' scripts do with their fixes. |
| An equal call uses up the refusals of a retry | [Fixed](write-ordering/equal-call-uses-up-refusals.md) for direct callers and the shipped HAProxy files, with a proof for the rest. Repeated calls no longer fail after a gateway's crash. | `TestRetriesOfEqualCallsUndoNoLaterWrite`, `check_retries.py` |
| The retry of boto3's CRT client | [Fixed](write-ordering/crt-retry-counts-as-a-new-call.md) for 20 minutes. A longer time refused new calls. | `checkCRTRetry` |
| A one-sided reset behind HAProxy | [Fixed](write-ordering/load-balancer-holds-a-response.md) | `checkHeldResponse` |
| K20: an old copy on a file system without birth times | [Fixed](devices/old-ssd-undetected.md#copies-by-file) | `TestOldFileCopyWithTheSameInodesWaitsForAPeerThatHeardFromIt` |
| A first upload is sent twice | [Fixed](transfer/first-upload-is-sent-twice.md) | `TestFirstUploadOfATermIsSentOnce` |
| An abandoned put restores a tile whose delete is summarized | [Fixed](write-ordering/ordered-change-hides-summary.md) | `summarized_delete_undone` passes. |
| Two completions of one upload succeed | [Fixed](large-objects/second-completion.md) | `second_completion_loses_retained_object` passes. |
| The retry of a stored object gets 403 or 404 | [Fixed](large-objects/retry-denied-before-its-commit.md) | `retry_of_stored_object_denied` passes. |
| One creation opens two uploads | [Fixed](large-objects/creation-opens-two-uploads.md) for clients with IDs. Without one, fixed if the caller has left before the response, with a proof for the rest. | `retried_creation_opens_two_uploads` passes. |
| Replicas count different usage | [Fixed](index/usage-depends-on-grouping.md) | `lagging_replica_miscounts_bucket_usage` passed at a later commit. At c9ba4a74, on a saturated machine, it counted right for ten rounds, and then the health took over 30 s to return. |
| `Upload` with `IfAbsent` fails for indexed keys | [Fixed](write-ordering/upload-if-absent-of-indexed-tile.md) | `upload_if_absent_fails_on_indexed_tiles` passes. |
| O1: a hole in a new journal file | [Fixed](devices/hole-in-a-new-journal-file.md) | It has no case. Its test was not rerun here. |
| O30: `live_bytes` of 64 MiB after an overwrite. O33: "multipart upload not found". | Not reproduced | See below. |
| K18: an abandoned write behind a proxy | Open. [Three failed attempts, and a proof](write-ordering/hidden-close.md) that safety refuses ordinary writes. | No new attempt. `TestKnownBugHiddenCloseUndoesDelete` |
| K19: a resent write | Narrowed to clients that are unknown, or whose first connection has not failed. [Proof](write-ordering/resent-put-reported-as-refused.md#no-fix-exists-within-11-s-without-a-nonce). | `resent_write_test.go` |
| The retry of an unknown client | Fixed for libraries that can retry. For all others, [a failed attempt and a proof](write-ordering/retry-without-an-id.md#what-remains). | `check_retries.py` |
| More than the default attempts | Fixed on one connection, if the gateway has seen the caller wait. [Proof](write-ordering/retry-without-an-id.md#what-remains) for the rest. | `check_retries.py` |
| The retry of a change of a bucket | [Fixed](write-ordering/retry-without-an-id.md#unknown-clients-buckets-and-extra-attempts) | `check_retries.py` |
| `haproxy-affinity.cfg` hides a lost response | [Fixed](write-ordering/retry-without-an-id.md#unknown-clients-buckets-and-extra-attempts) for the CLI, s5cmd and rclone. Another library's loss still shows only by a reset. | `check_haproxy.py` |
| N30: a retry after an hour | Narrowed. [A failed attempt and a proof](write-ordering/retry-after-the-history.md) for the rest. | `TestKnownBugLateRetryOnABusyShardIsANewCall` |
| K25: threads and dask tasks. O16: Lightning. K20: a snapshot, and `getIdentity`. | Another fixer had these: see `rows-access.md`. | |
| K26: answers for a deleted bucket | [Fixed](cluster/stale-client-misses-bucket-deletion.md) | It has no case. `TestStaleClientLearnsOfTheDeletionOfABucket` passes. |
| O5: Python does not verify large objects | [Fixed](python/python-does-not-verify-large-objects.md) | It has no case. Its test was not rerun here. |

`TestSDKRetryOfEachKindOfWriteGetsItsFirstResponse` failed once in CI, at 09aae996. The load was not the cause: that commit fails 3 of 3 runs with the same messages, because it refused a second call beside an idle connection.
The present code passed 28 of 28 on one core at the lowest priority, 16 of them with four clusters at once.

## O30 and O33

Five local nodes with `--volatile-writes` ran for five minutes under ten boto3 callers. All nodes were stalled for 15 s ten times, and killed nine times, in seven of those with two nodes stale. The run did not damage journals, as the one of O33 had.
All 92 overwrites of 64 MiB by 5 MiB read back right, and the bucket's bytes equalled its listing. None of 1,709 multipart uploads got `NoSuchUpload`.
`live_bytes` still had 479 MB of interrupted uploads 40 s later, which `upload_bytes` showed.

## Contradictions of the documents

| Pair | Result |
|---|---|
| X1: a deleted tile never returns, but can behind a proxy | The weaker sentence is needed (K18, K19). The changelog now says "in most cases". |
| X8: a 503 or 412 had no effect, but a resent write can get one | The weaker one is needed (K19). The table of errors now says which request they describe. |
| X37: at most once, but not after an hour, 256 bucket changes or a short index delay | The delay is fixed, and the 256 changes are unless the control leader changes too. The hour is narrowed (N30). The guarantee names the hour. |
| X40: an upgrade fails no request, but a contended put can get 503 | That 503 [is needed](write-ordering/hidden-close.md#the-first-100-ms-row-3), with or without an upgrade. The guarantee now says so. |
