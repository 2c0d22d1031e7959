# The first wave of deletes took a small shard past 2.0x

- **Found by** a developer, a model. It had no test.
- **Showed as:** up to 2.056x in 5 of 24 simulated shards of 0.6 to 1.8 MB, after a wave of 40 to 75%.
- **Cause:** a first wave may spend 1.98. The last 2% of such a shard are less than the padding of its last stripe and the checkpoint that frees the victims.
- **Fix:** that allowance ends 128 KiB below 2.0. Shards from 6.4 MB are unaffected. The worst of the 24 is now 1.97x.
- **Cost:** such a shard keeps up to about 100 KB more dead.
- **Test:** `TestFirstWaveOfASmallShardStaysWithinTheAmplificationLimit`.
