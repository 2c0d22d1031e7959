# The journal's layout and recovery

**Problem.** One log must commit for all replicas at the disk's speed, free space out of order, and tell
a torn tail from lost data. The byte format is in the package comment of `internal/storage/journal`.

## Write path

Payloads precede the metadata in a frame, so `Append` knows their final position and copies them on the
caller's task while the previous frame is written. The writer checksums only the metadata.

| Load, `BenchmarkClosedLoop` | Result |
|---|---|
| 1 writer, 6 KB | p50 0.25 to 0.30 ms |
| 256 writers, 6 KB | 123,000 records/s, 741 MB/s, 1.012x bytes |
| 16 writers, 1 MiB | 1,244 MB/s, 1.001x bytes |
| `dd`, 4 MiB, direct and synced, in the same minute | 962 MB/s first write, 1,100 MB/s overwrite |

One run each, unthrottled, on a shared 32-core machine with a load average of 8.

## Recovery

Only the frame with the highest sequence can be torn. A gap anywhere else is `ErrCorrupt`. Options for
knowing where the log starts and how far it was synced (reasoned, not measured):

| Option | Verdict |
|---|---|
| The release point in each frame header | A torn first frame in a recycled extent destroys old records before any release is durable: a false `ErrCorrupt`. |
| A file that is replaced by rename | It needs free space in order to free space. |
| A two-block manifest, overwritten in place | Chosen. It is written when a release unpins an extent, at recovery, and after 1 s without a commit. |

Damage to the last frame within that second cannot be told from a torn write. It looks like a rollback by
one frame. The idle write costs 8 KiB for each burst of commits.

Recovery overwrites the header of a torn frame. Otherwise later frames would make it an older frame
with a corrupt payload, and its records would return. Recovery reads every extent in full and verifies
every payload, because reading only headers and metadata takes two small reads for each frame.

## Space

- Moves go to extents of their own, written by a second task, and may exceed `Capacity`. They never wait
  behind a full log, and long-lived payloads do not mix with short-lived ones.
- Above 5/8 of the capacity, extents that are under half live are moved; above 11/16, under 3/4 live.
- `Erase` also moves unreleased log records. The open extent always mixes them with released bytes, and
  zeroing in place would rewrite synced blocks.
- After `ENOSPC` the frame is retried at the same offset. A retry in another extent would leave a partial
  frame with the same sequences.
- `Capacity` drops before the file system is full, leaving an eighth of it free. The log is released
  only after the index has flushed, and the flush needs that space.
