# The staging code by payload size

**Problem.** At low rates each fragment has a frame to itself, and so whole 4 KiB blocks. A tile of 3 KB takes five blocks with 3+2, and three as copies.

**Choice.** The leader takes the code with the least (k+2) × (fragment size + p × padding), where p is the share of its own journal's last 64 payloads that were alone in their frame.
Under load p is 0, and that is 3+2. There is no threshold to tune. A configured `staging_code` still fixes the widest code.

| Option | Why not |
|---|---|
| A threshold on the put rate | The journal's rate, the commit window and aligned rounds all change how often frames are shared. |
| Ask each voter for its p | Neighbours on the ring share four of five leaders, so their rates are similar. |

**Gain by itself.** Six throttled RAM-backed nodes at 5% of the peak share, one simultaneous pair on a loaded machine: journals write 3.62 bytes for each byte instead of 4.61, with 3.8 syncs for each put instead of 5.1.
[Aligned rounds](aligned-rounds.md) then give 3.40.

Three quarters of the simulation's seeds fix 3+2, because their tiles are so small that they would get no fragments.

## What is left at 5% of the peak share

24 throttled RAM-backed nodes with 30 scanners, 45 s of warm-up and 75 s measured, alternating with 6ff2f6d9 on a loaded machine:

| | 6ff2f6d9 | 1f96d9a4 |
|---|---|---|
| Journal bytes for each written byte | 7.63, 7.70, 7.51 | 3.20, 3.20, 3.22 |
| All devices by the counters, which staging's growth raises | 10.6, 10.6, 10.5 | 5.18, 5.32, 5.29 |
| Put p50, ms | 2.9, 2.7, 2.3 | 9.1, 8.7, 9.1 |

One later run of 18 minutes at 29035e4a reached the steady state, with 128 KiB chunks. From its sixth minute on, the counters of `status` rose by **4.66** for each byte: the journal 3.19, capacity disks 1.22, the index 0.15 and metadata 0.10.
[The journal's bytes by cause](wider-staging-code.md) leave little to gain.

| Not changed | Gain, *computed* | Why not |
|---|---|---|
| Save the device counters every 10 s instead of every second | 0.04, and the file system's own writes for a rename | A power failure is promised to lose only a second of counts. |
| Confirm in one copy of the manifest instead of two | 0.045 | Damage to that copy would bring back an older bound of the journal's end. |
| No aligned rounds at this rate | None: the put p50 falls from 9 to 3 ms, and 0.2 more is written | W6 would be missed, and the p99 of 15 to 17 ms is within L1. |
