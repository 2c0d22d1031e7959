# Larger smallest stripes made small journals refuse puts

- **Found by:** the tester who rechecked the wear fixes, a model. No release had it.
- **Showed as:** five healthy nodes with 256 shards and journals of 64 MiB answered 503 after 102 MiB, with nothing sealed. The release took all 200 MiB.
- **Cause:** [the smallest stripe at 3+2](file-system-amplification.md) grew from 192 to 768 KiB, and no shard had staged that much.
- **Fix:** under journal pressure, a shard that has less than that seals from 64 KiB chunks again.
- **Test:** `TestJournalPressureSealsStripesBelowTheUsualMinimum`.
- **Cost:** such stripes can exceed 2.0x on ext4.
- **Not covered:** journals without room for 192 KiB of each shard, as in the releases (`TestKnownBugJournalWithoutRoomForAStripeOfEachShardRefusesPuts`).
- **Failed attempt:** a shard sealed a padded stripe after its puts had been refused for 2 s. Three of four seeds passed. In the fourth, puts were refused again, probably because the shards that pinned the one full journal were not refused themselves.
