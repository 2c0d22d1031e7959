# One bad sector during a slot table rebuild failed the whole disk

- **Found by** the tester of the redundancy fixes, a model, in a unit test.
- **Symptom and cause.** `scanBlocks` ended at its first read error, so every other chunk of the disk went out of service.
- **Fix.** A position that is unreadable before and after a successful read of the label counts as a destroyed header, up to 64 times in a scan. Any other error still fails the disk, which discards nothing.
- **Tests.** `TestHeaderScanContinuesAfterABadSector`. `TestHeaderScanSkipsNoChunkDuringAnOutageOfTheDevice` guards against skipping too much.
- **Cost.** The rest of that one chunk is discarded, like that of any chunk with a destroyed header that no table locates.
