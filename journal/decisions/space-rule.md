# One rule for space

**Problem.** The write budget delayed a checkpoint until it no longer fitted. The leader then freed compacted segments without one, and a recovery from a stopped
replica lost their tiles. A search of the orphans by MD5 found most, but no large object. Three tests showed the loss, and four more showed a full cluster that hung.
Shards without any checkpoint freed at once too, and so did a restarted leader before its first one.

**Rule.** A segment whose tiles were moved or overwritten is freed only after a committed checkpoint. `retention` has no exception, and reads the covered index from the
replicated state. Seals leave the space for that checkpoint.

## Where the reservation is enforced

| Option | Result |
|---|---|
| Each leader compares its checkpoint with its share of the free space in the map | Rejected on paper. Shards with short keys would take the space of one with long keys, and the map's fill level moves in steps of 3 points. |
| Nodes report the bytes that must stay free | Rejected on paper. A base would count twice while it is written, so puts would get `ErrFull` with space left. |
| **Nodes report what their checkpoints can take in all, and each disk subtracts the parts that it holds** | Chosen. The unused quota counts in the fill level, so pressure, placement and `check-stop` needed no change. |

The quota has one more base for each node, not for each shard. Otherwise tiles of 200 bytes would fill a cluster at about 82% (derived).
It must hold a base, and not only the pending run, because a restart, a purge, a split and a recovery each need one.

Raw record sizes are no estimate: an ordinary entry is set twice, with about 200 bytes, and takes 28 in a run. They only bound the error. A leader encodes a base
without storing it once that bound exceeds an eighth of the base and its share of an eighth of the free space.

## What the tests found

- The base after a wave of deletes took a cluster with 900-byte keys from full to 78%. That ended the pressure, so 30% stayed dead until further puts came. Two tests
  required the compaction without puts. They now put, and require both the reclaim and the puts.
- `TestReplacedDiskOfTheSmallestNodeIsRepaired`: two guesses, to pause compaction while checkpoints fail and while they lag, left the result unchanged. The wiped node had been
  the leader. Its successor saw a cluster that was far from full, and compacted 5.3 MiB into the space of the lost chunks. Compaction is now serial during a repair.
  One chunk could still exceed the repair's reserve, so a returning chunk now compares its node with the contents of the others, not their sizes.
- A quota that arrived after the last seal left no slot for a repair on a 4 MiB disk. For a repair, the fixed eightieth now counts as part of the quota.
- A purge filled two replaced disks, and the shard that needed the repair had no chunk to move off them. Every shard now moves chunks off a node that is 98% full.
- Splits after the last seal made 76 shards on 24 MiB. Their smallest checkpoints took the space of a repair. A full cluster now starts no split.
- A purge failed because one shard had spent the space on its parts of shared segments, and the other could not follow. A refused shard now waits for all holders, and may then use
  compaction's reserve. Only the last holder may use more, since a purge that grows would otherwise take the checkpoints' quota.
  At 32 KiB chunks the padding of those parts grew 25.1 MB to 28.8 MB, so a purge of 2% failed. That made `TestRandomFullClusters` fail with some schedules.
  I forced its seeds to split and purge. Merging the small stripes alone still failed 7 of 16: with partial keys, the packer made two stripes of tiles that fit in one,
  so the merges repeated forever. With `PackAll`, 10 of 48 failed. Half of those were `ErrNodeFilled` on eight nodes, which the purge took as final. With that retried, 3 of 20 fail
  (seeds 17 to 36): the merged stripes held 1.91 bytes for each byte against 1.82, which exceeds the 2% that are deleted. The next section continues this.
- A compaction of shared segments reclaimed 3.4 MB of dead tiles and freed 0.4 MB: small parts were stored with their whole 900-byte keys. They now get partial keys.

## Padding of a purge's merges

`TestRandomFullClusters`, forced to split at 2,000 tiles and to purge, seeds 19 to 76:

| Change | Failed purges of 58 |
|---|---|
| None | 8 |
| A merge takes one segment more than a stripe holds | 4 |
| The same, and no shard runs over its share of 1% ahead of its frees | 4, the same seeds. Dropped. |
| **The first change, with full stripes packed tightly, and only the rest merged again** | 1 (seed 68) |

I first blamed the constant space of each shard's unmerged rest. A list of all stripes showed otherwise: seals stored 1.86 bytes for each, and most merged stripes 2.05, because `PackAll` and `packRest` pad by up to a block in each chunk.
A stripe is now merged for its padding and not for its size, so with the default chunks few are. **Open:** seed 68, with 900-byte keys on five disks of 6 MiB, still fails cleanly, and was not traced.

**Refused as full at 82%** (seed 18 in this schedule) is a transient. The puts failed 2.6 s after a split, when the map had the nodes at 91 to 95%. A second later it had 79 to 82% with the same chunks, so the checkpoints' quota
had fallen by 13 points; it is a quarter of such small disks. Seals then resumed, and meanwhile `status` named the refusal as a problem, though not as a warning. Nothing was changed. The test takes the first refusal as final, so a new schedule can fail it this way.

## Cost

Five disks of 8 MiB took 13 MiB of 1,500-byte tiles with 900-byte random keys in one shard. Their base is about a fifth of the capacity.

## Kept

- **Adoption** (`adopt.go`, `undone_split.go`, `segment/rebuild.go`). Data of version 2.1 needs it until each shard's next checkpoint. A condition on the level would delete no code, and would be wrong
  for a cluster that is finalized before its recovery. Its tests now get that state by hiding the checkpoints. It can go once a release requires a checkpoint of this one.
- **The compaction that uses the last reserve** (`compact_reserve.go`). A repair, a lost node or version 2.1 can still spend compaction's own.
- **The timers for full file systems.** The quota applies to them too, but each disk still reports two figures.
