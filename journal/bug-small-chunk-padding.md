# The smallest chunk size costs 2.37x (open)

- **Found by:** the stress tester, a model.
- **Showed as:** 2.37x for tiles of 26,000 bytes with `--chunk-size 16KiB`.
- **Cause:** a tile cannot span stripes, so each stripe holds one, and its chunks of 8.5 KiB are rounded up to 12 KiB.
- **Fix:** none. No packing helps: two such tiles exceed a stripe, and fewer data chunks cost more. Refusing the setting would help no existing cluster; tiles that span stripes need a new format.
- **Test:** `TestPaddingOfTheSmallestChunksStaysWithinTheAmplificationLimit`, expected to fail.
