# An early seal wrote only its first stripe

- **Found by:** a tester, a model, by reading.
- **Showed as:** in the simulation, after a restart and the loss of every SSD, an overwritten tile had neither content.
- **Cause:** while the write budget admits one seal at a time, as after a restart, `startSeals` dropped all stripes but the first. A regular seal plans again, but the checkpoint went on.
- **Fix:** an early seal writes all of its stripes, one after another.
- **Test:** `TestOverwritesOfSeveralStripesAreSealedUnderTheSealLimit`.
- **Cost:** the checkpoint waits for them, still for at most 2 s.
