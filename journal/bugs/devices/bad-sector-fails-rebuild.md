# One bad sector during a slot table rebuild failed the whole disk

- **Found by** the tester of the redundancy fixes, a model, in a unit test.
- **Symptom and cause.** `scanBlocks` ended at its first read error, so every other chunk of the disk went out of service.
- **Fix.** A position that is unreadable before and after a successful read of the label counts as a destroyed header, up to 64 times in a scan. Any other error still fails the disk, which discards nothing.
- **Tests.** `TestHeaderScanContinuesAfterABadSector`. `TestHeaderScanSkipsNoChunkDuringAnOutageOfTheDevice` guards against skipping too much.
- **Cost.** The rest of that one chunk is discarded, like that of any chunk with a destroyed header that no table locates.
- **Long regions.** 65 consecutive bad blocks, 260 KiB, used up that limit. After eight, the scan now finds the region's end by doubling and bisection (`TestRebuildSkipsExactlyABadRegion`).
  A step that lands in a second region skips the chunks between them, which repair restores.
- **The limit stays** for separate sectors. Each needs its own failed reads, of several seconds on a hard disk, so without one a dying disk would be rebuilding for days.
