# A fragmented reserve, and the reads of a slot table rebuild (open)

- **Found by:** a developer, a model.
- **The reserve** can hold one large chunk less after small ones are freed. A chunk that is split over two runs needs a second header, which takes a block. Only moving stored chunks would avoid every split, and that costs more writes than the block is worth. `TestKnownBugSplitSlotsShrinkTheReserve` is expected to fail.
- **A rebuild** reads up to two chunks for each damaged header. Any block after it can start a slot, so skipping some could lose a chunk. `TestKnownBugRebuildReadsAChunkWithoutAHeader` is expected to fail.
- **Tried:** nothing.
