# A restore lost sealed content because of one staged tile (rows 8 and 9)

- **Found by:** the developer of checkpoints and the second tester of the recovery fixes, both models.
- **Showed as:** after the loss of every SSD, a large object of any age was unreadable, and a long-sealed tile that had been overwritten had neither content.
- **Cause:** the last piece, or the new content, filled no stripe. It stayed staged for as long as its shard was idle, and no checkpoint has staged content.
- **Fix:** every replica tracks these *urgent* tiles. The leader seals them before each run of a checkpoint, or else after 30 s, in a stripe with smaller chunks.
- **Test:** `TestIdleLargeObjectOutlivesEverySSD`, `TestLargeObjectThatWasStagedBeforeARestartOutlivesEverySSD`, `TestStagedOverwriteOfASealedTileOutlivesEverySSD`.
- **Cost:** an exception to "no timer seals". Each run may pad one stripe (`TestSealsOfRareOverwritesStayWithinTheWriteBudget`). A run waits for up to 2 s. Overwritten slides get smaller segments.

## Rejected on paper

- Sealing the rest in each direct write of pieces. It misses the pieces that are staged during an outage, and those that are staged already.
- Keeping the old entry in the checkpoint until the new content is sealed. The old segment would outlive the reclaim time, and a restore would silently return content that was replaced long before its printed time.

## Second fix

The tester of the first fix, a model, showed four cases in which the seal did not run (`TestEveryStagedOverwriteOutlivesEverySSD`):

- A credit limited the padding to 1/32 of the logical bytes, so slow overwrites used it up. It is gone, because the pacing of runs bounds the padding too.
  Alone, that cost 2.04x for one small key that is overwritten every 9 s: each overwrite emptied its segment, which made the next run due. Such a free now waits for up to half the reclaim time.
- One node from 85% full stopped these seals. Now only the lack of a stripe does.
- A restart forgot the overwrites. The activity record now tells whether any tile was urgent, and all staged tiles then are.
- A split's child did not learn them. The parent seals them first.

Overwrites of 6 KB tiles on five processes, for 6 minutes, one run each: at 1.5 KB/s for each shard 1.60x, and 0.10x more for what stayed staged. At 300 B/s 2.21x, of which 0.40x is checkpoints
(`TestSlowOverwritesStayWithinTheAmplificationLimit`, expected to fail). Version 2 wrote 0.30x there, and kept all content staged.

## Not covered

- While no stripe can be written (`TestOverwriteThatCannotBeSealedOutlivesEverySSD`, expected to fail).
- An overwrite between the seal and the run's snapshot, until the next run (`TestOverwritesDuringACheckpointOutliveEverySSD`, expected to fail).

Tried for the first: the 2+2 or 1+2 stripes of checkpoints. Its test then passes, but those tiles cost 2x or 3x plus padding whenever one of five nodes is down, and the old content
matters only after more than two failures. It was not kept. Tried for the second: repeating the seal until nothing is urgent. Under continuous overwrites, its test still fails.
