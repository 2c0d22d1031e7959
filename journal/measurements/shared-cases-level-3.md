# The shared cases at level 3

The process-level cases of earlier bugs ran on `80e137d2`, to find regressions from the new write ordering, the space rule, slide records,
node health, trusted time and the removal of old-release code. **None was found.** Of 171 cases, 167 pass, four of them as copies
that add `--abandon-node`. The other four fail in their set-up, so they give no verdict as written.

Changes to purges, restaging and history records were merged during that run, so 68 cases ran again on `ca5befcc`, and all pass: storage, flaky, recovery,
stress without its memory cases, fragmented_capacity, and those with `purge`, `split`, `abandoned` or `sdk_retry` in the name of a Python script.

Each case ran once, without its control, unless the table of failures says otherwise. Up to 22 RAM-backed clusters ran together with `GOMAXPROCS=4`,
on 32 shared cores whose load was about 100 at the start. A case that depends on a race can pass under such load without reaching its trigger.

| Directory | Run | Pass |
|---|---|---|
| fleet | 9 | 6 |
| maintenance | 20 | 20 |
| storage | 14 | 14 |
| stress | 18 | 18 |
| flaky | 1 | 1 |
| access | 16 | 16 |
| top level, with two shell scripts | 12 | 12 |
| recovery | 18 | 18 |
| open | 20 | 20 |
| history | 15 | 14 |
| s3 | 20 | 20 |
| public | 8 | 8 |

## Each failure of the first run

| Case | Class | Cause | Afterwards |
|---|---|---|---|
| fleet/recover_forces_group_with_quorum | Intended change | `recover --yes` refuses while the disks of nodes 8 to 10 are unsearched. | A copy with the printed `--abandon-node` flags passes: 0 of 46 tiles lost. |
| fleet/mixed_release_drops_credential_expiry | Unsupported release | The command refuses nodes of version 1. | No verdict. |
| fleet/old_release_node_ignores_revocation | Unsupported release | The same. | No verdict. |
| fleet/level_1_recovery_empties_refused_shard | Unsupported release | Its ten runs of the new `import` against version 1 exceeded the 200 s timeout. | A copy that imports with the command of version 1 and upgrades with a shutdown passes on `ca5befcc`: 100 of 100 tiles return. Its plan refuses the shard for lack of a checkpoint, not for its level. |
| history/interrupted_tar_upload | Obsolete set-up | A broken pipe before the trigger. | The same error on `6ff2f6d9`. |
| pyarrow_default_write | Environment | PyArrow was not installed. | Passes with it. |
| public/import_ignores_part_offsets, public/import_stores_unverified_checksum | Environment | SeaweedFS and Garage were not installed. | Both pass with them. |

No failure was caused by load. Only history/interrupted_tar_upload was compared with `6ff2f6d9`, since the other logs name their cause.
The project tests the refusal of version 1 in `TestNodeDoesNotStartBesideAnUnsupportedRelease` and `TestNodeOfVersion1LosesItsCredentials`.

Against version 1, `credential create` fails within a second and names the release, whereas `import` does not fail promptly. The cause was not examined.

## Not run

- clients/, which was run separately; slow/, which needs idle cores; and fleet/journal_deadlock_at_default_size, which needs 22 GB.
- The five history/known_* scripts, which have no reports and were listed as limits.
- open/common_clock_step, a simulation that is now the project's `TestCommonClockStepExpiresNoTile`.
