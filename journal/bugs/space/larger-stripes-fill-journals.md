# Larger smallest stripes made small journals refuse puts

- **Found by:** the tester who rechecked the wear fixes, a model. No release had it.
- **Showed as:** five healthy nodes with 256 shards and journals of 64 MiB answered 503 after 102 MiB, with nothing sealed. The release took all 200 MiB.
- **Cause:** [the smallest stripe at 3+2](file-system-amplification.md) grew from 192 to 768 KiB, and no shard had staged that much.
- **Fix:** under journal pressure, a shard that has less than that seals from 64 KiB chunks again.
- **Test:** `TestJournalPressureSealsStripesBelowTheUsualMinimum`.
- **Cost:** such stripes can exceed 2.0x on ext4.
- **Failed attempt:** a shard sealed a padded stripe after its puts had been refused for 2 s. Three of four seeds passed. In the fourth, puts were refused again, probably because the shards that pinned the one full journal were not refused themselves.
- **Fix for journals without space for any full stripe of each shard.** Once the chunks are at their minimum and the journal is still full, the threshold falls to the shard's share of a quarter of the journal, and the rest is padded.
  The share follows only from the journal's size and the number of shards, so an overload of an adequate journal pads nothing. With 2 MiB and 128 shards, seeds 1 to 8 take all puts, at 2.30x to 2.45x
  (`TestJournalWithoutSpaceForAStripeOfEachShardSealsWithPadding`). That wear is the cost: a stripe has at least five blocks. Before, no seal was possible and the refusal never ended.
