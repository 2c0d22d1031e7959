# A lost piece of a retained object kept its neighbours without redundancy

- **Found by** `TestLostRetainedTilesDelayNoSalvageAndAreNotRestored`, after a change of the transport had redrawn its seed.
- **Showed as:** three machines lost their disks, and the unreadable tiles were deleted. Three intact tiles stayed in a broken stripe, and were lost with the next failure.
- **Cause:** a salvage waits until the segment has no lost live tile. It ignored lost versions, but the pieces of a retained large object are live tiles, which no operator can delete within the undelete period.
- **Wrong guess:** that the test had taken cached tiles for readable.
- **Fix:** in a bucket with an undelete period, a lost piece delays no salvage. Only the object's shard knows whether it is retained, and an early salvage only costs repair writes.
- **Test:** `TestLostPieceOfARetainedObjectDelaysNoSalvage` runs eight more seeds. One of them failed without the fix.
