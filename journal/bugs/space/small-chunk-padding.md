# Padding cost up to 2.37x (F29)

- **Found by:** the stress tester, a model. The developer, a model, found the second trigger.
- **Showed as:** 2.37x for tiles of 26,000 bytes with `--chunk-size 16KiB`. With 64 KiB, tiles of 49,200 bytes in one directory each cost 2.06x.
- **Cause:** chunks grow in steps of 4 KiB, a tile cannot span stripes, and the packer had no limit on padding.
- **Fix:** a stripe that would cost over 1.9x takes tiles of other slides, or waits for more. That cannot help at 16 KiB, where two such tiles do not fit and one takes 60 KiB at 3+2 and 64 KiB at 2+2. So `init` and `cluster up` raise a new cluster's chunk size to 64 KiB, and say so. The worst stripe there, one tile of just over half its capacity, costs 1.88x. A refusal would have broken scripts that pass the smaller value.
- **Test:** `TestPaddingOfSingleTileSlidesStaysWithinTheAmplificationLimit`, `TestSmallChunkSizeIsRaisedOnlyForANewCluster`.
- **Not covered:** an existing cluster keeps its chunk size (`TestPaddingOfTheSmallestChunksStaysWithinTheAmplificationLimit`).
