# The check of version 3 before its release

## The shared cases

All ran on RAM-backed clusters, eight at a time with `GOMAXPROCS=4`, on 32 shared cores at a load of 100 to 300. Each ran without its control.
A case that depends on a race can pass under such load without reaching its trigger. slow/ is not included.

On `db645681`, 182 of 195 cases pass as written, including clients/, the four memory cases and the 22 GB journal case. **None of the other 13 shows a bug of the product.**

| Case | Class | Cause | Afterwards |
|---|---|---|---|
| fleet/recover_forces_group_with_quorum; recovery/reused_address_breaks_recovery, returning_nodes_free_moved_chunks and shard_without_checkpoint_blocks_recovery | Intended change | `recover --yes` refuses while disks are unsearched. | Copies with the printed `--abandon-node` flags pass. |
| fleet/level_1_recovery_empties_refused_shard | Support has ended | It upgrades from version 1 node by node. | A copy that imports with the command of version 1, and upgrades with a shutdown, passes. |
| fleet/mixed_release_drops_credential_expiry, old_release_node_ignores_revocation | Support has ended | They run nodes of version 1 beside new ones. | No verdict. `TestNodeDoesNotStartBesideAnUnsupportedRelease` and `TestNodeOfVersion1LosesItsCredentials` test the refusal. |
| history/interrupted_tar_upload | Obsolete set-up | Its puts change keys of the running upload, which then ends with a broken pipe. | A copy that makes those puts before the upload passes. It tests the promise, but not the old trigger. |
| clients/python_retry_applies_write_twice | Obsolete set-up | No pause falls between the effect and the response of both a put and a delete. | No verdict. |
| history/paused_vm_loses_put, paused_leader_vm_loses_put | Set-up, probably load | `init` lost its connection to the emulated guest. | Both pass in a second run. |
| flaky/empty_child_replica_loses_tiles | Set-up, probably load | All 900 tiles were read after the recovery. In a later pass, 4 GETs exceeded the case's timeout of 1 s. | It passes in a second run. |
| abandoned_write | Race in the case | The gateway sent data after `SIGSTOP`. A copy counted up to 9 threads that had not stopped yet, in 2 of 8 pauses. | It passes in a second run, and a copy that waits for the stop passes 4 of 4. |

On `395534e9`, 183 cases and the seven copies ran again. Left out were the 22 GB case, the two with a virtual machine, and the nine that cannot pass as written.
All pass but s3/held_put_after_split, whose upload caused no split. That set-up fails in 2 of 5 further runs on both `395534e9` and `db645681`, and the case passes in the others.

On `47bcca8a`, the four memory cases, the 22 GB case and the two with a virtual machine pass. They were not repeated on the frozen code, because CI needed the memory and the cores.

**On the frozen code, `ba5a1f84`, 177 cases and five copies ran, three at a time. All pass but s3/held_put_after_split,** whose set-up failed in all 6 runs.
It also failed in 3 of 3 alternating runs on each of `db645681` and `49a559b8`, so it is no regression between those. A split by load needs two consecutive windows above the limit,
and the case's upload takes about 0.6 s. A copy with four times as many archives causes the split, and passes 3 of 3 on `49a559b8`.

`49a559b8` adds a fix of the journal and a shorter wait for clock samples. On it, 15 cases of abandoned writes, retries and failover pass again. So do maintenance/drained_too_early_loses_tiles
and the copy of recovery/returning_nodes_free_moved_chunks, which did not run on `ba5a1f84`. So does clients/import_fails_on_slow_link.
No case ran on a later commit.

The five history/known_* scripts are limits, and are not counted above. Two pass. Two show their documented limits: a child process that hides a closed connection, and 503 for an overtaken write.
known_01 times out, probably because the gateway delays its 503 by the signer's skew of 60 s, as documented.

## Installation

| Source | What ran, outside the checkout | Result |
|---|---|---|
| Release archive | The whole tutorial; `pip install ./python` | Passes |
| `git clone file://`, `go install` | Seven nodes by `init` and `join` with TLS; `stripeseal-scanner upload` with a create-only credential; a token; the example job; expiry by a rule; `restore`; an export that equals the source | Passes |
| `pip install git+file://` | The tutorial's job, and the example job | Passes |
| Another Go module, by `replace` | `Upload`, the change feed, `GetBatch`, expiry by a rule, `Restore` | Passes |

The Python package of `6ff2f6d9` passes 100 of its own tests (client, transfers, Zarr, PyTorch, write outcomes and conditions) against the new nodes. The other one is an expected failure that no longer fails.
No flag, configuration key, field of `status --json` or metric of `6ff2f6d9` is gone, by a comparison of the help texts and the sources.

PyPI was not reachable, so the Python dependencies came from conda-forge. The archives for Windows and macOS were built, and not run. systemd and a second machine were not used.
`python/tests/test_example.py` is the example with a pyramid, an OME-Zarr and a dead node, and `test/python` runs it in CI.

These were obstacles for a newcomer, and are fixed:

- The archive lacked the Python package, to which its manual links. The package had the same version as in the last release.
- The deployment created no bucket. A scanner's upload to a missing bucket then said only that it was outside the credential's scope.
- An `http://` endpoint for a TLS port made `upload` retry silently for two minutes, because the gateway closed the connection. It now answers 400.
- The error for an invalid `--endpoint` spoke of a "source endpoint", and transport errors began with "StatusCode: 0".

## Files as users save them

Variants of `node.toml`, a join token, a `.dzi`, a `zarr.json`, a lifecycle rule and a `--prefix-file` were tried, with other line ends, spacing and spellings.

- A line of `--prefix-file` with a trailing space selected nothing, and with `--missing-ok` the purge succeeded. Such a line is now refused.
- `upload` completes a Zarr that lacks a chunk if that array's `zarr.json` is malformed but not truncated, as with a comment or `NaN`. Without `--watch`, the command itself states
  that the slide is finished, and a descriptor can only contradict that. This is unchanged, and docs/upload.md says so.

## The manual against the promises of version 2

Each row of the list of promises at `d40f0dd` was compared with the manual by reading. docs/guarantees.md lacked these, and now has them: refusal instead of loss, compaction that blocks no write,
full stripes and racks, bounded restarts, service without the control group, rolling restarts and upgrades, opening old data, whole large objects, batch reads, and the five about access.

These promises are narrower than in version 2, and the manual states each:

- A cluster of version 1 no longer upgrades node by node.
- A head of an indexed tile reads a capacity disk.
- An overloaded gateway keeps at least 32 requests in flight, not 256.
- A node needs 50 MiB more memory for each TB of capacity.

## Repeated code

Without import blocks, 12 pairs of places share six identical lines or more. Three, in the recovery and snapshot scenarios, are merged. The table of content types exists in Go and in Python,
and a test compares them. The others are at most eight lines, mostly of set-up. Only `shard/delete_localities.go` and `delete_prefix.go` repeat logic: the commit of a slice.

No file of the product has over 420 lines. The largest are `shard/sequencer/sequencer.go`, `replication/replica.go`, `host.go` and `snapshot.go`, and `shard/jobs/checkpoint_run.go` and `adopt.go`.

## Open items

- Three cases give no verdict: the two with nodes of version 1, and clients/python_retry_applies_write_twice.
- The repository has no tag, so `deploy/release` names an archive by its commit unless `VERSION` is set.
- Share the commit of a slice between the two kinds of prefix delete.
