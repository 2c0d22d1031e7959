# Checkpoints of tiny tiles with a directory each exceeded 2.0x

- **Found by** a tester, a model, as a regression of [the checkpoints' deadline](../recovery/budget-starves-checkpoints.md).
- **Showed as:** `bench turnover --layout uuid` at 3+2 wrote 2.08x with 1,000-byte tiles, and 2.19x with 600. With 2 KB tiles in the layout `single-frame`, seals fell behind.
- **Cause:** a dump of the runs showed four records for each tile, each with the random name: its entry, its catalog record, and the tombstone of each. Entries and their tombstones also had 8 bytes of hash.
  Slide records, merges and padding were negligible. The segments' directories had already spent the budget to 1.8x.

## Fix

1. At level 4, checkpoints omit the catalog of clients' buckets. A recovery has always added all its records again, and refused listings until then.
   The child of a split did not refuse them, so a recovered shard now splits only after the report. That gap was older, but concerned only the records since the last checkpoint.
2. At level 4, a run omits the hash of a tile's routing key, and the reader computes it.
3. A tile with a directory of its own pays 80 bytes for checkpoints, out of 1.95x, before it pays for its whole key in the segment. At 3+2 that changes only tiles under 900 bytes.

Simulation, 3+2, keys `study/32 HEX DIGITS/data`, three turnovers of 8,000 tiles, each of which outlives the deadline:

| Tile size | 400 | 500 | 600 | 750 | 1,000 |
|---|---|---|---|---|---|
| Without the catalog | 2.16 | | 2.07 | | 1.92 |
| Dropped: that, and all directories limited to 1.72x | 2.09 | | 2.00 | | 1.87 |
| All three changes | 2.01 | 1.98 | 1.96 | 1.97 | 1.89 |

The limit of 1.72x would have given partial keys to DICOM tiles of up to 4 KB. Dropping the rule of 16 MiB was not tried: it saves nothing for tiles that outlive 2 minutes.
The tester's script depends on how many tiles die before a run. On a busy machine it gave 1.89x at 1,000 bytes even before the fix, and 1.88x at 600 bytes after it, so the simulation is the evidence.

## Seals

Once a turnover has cost over 1.8x, a shard seals one stripe at a time unless 1.94x could pay for the loss of eight. `single-frame` seals alone cost 1.84x, so any checkpoint kept that limit on for good.
Without the limit, 1 MiB stayed staged instead of 115 MiB. The SSDs' 10x was mostly a smaller divisor, the sealed bytes: they wrote 7.0x of the written bytes, against 5.8x.
The limit now ends while a shard has staged 16,384 tiles and 16 windows, unless stripes were abandoned recently.

## Costs, and what is left

- Tiles under about 500 bytes stay above 2.0x. The name (twice), the MD5 and the CRC are 52 random bytes, which with a directory entry of 12 bytes need 2.0x at 320 bytes. A tombstone without the name was not built.
- More tiles under 900 bytes have partial keys in their segments.
- A first failure can waste eight stripes of a shard whose seals are behind, beyond the budget.
- Before level 4 only the third change and that of the seals apply.

## Tests

`TestCheckpointsOfADirectoryForEachTileStayWithinTheAmplificationLimit`, `TestOmittedHashesAreComputedAgain` and `TestRestoredShardSplitsOnlyAfterItsCatalogIsRebuilt`.
`TestOnlyManyWindowsOfTinyTilesLiftTheLimitOnSeals` covers only the rule; its effect was measured on real processes. `TestCheckpointsOfADirectoryForEachTinyTileStayWithinTheAmplificationLimit` (300 bytes) is expected to fail.
