# `upload` replaced a tile that had lost its ETag with any bytes

**Found by** reading. It was not reproduced on a cluster: the tests use fake gateways and stores.

**Cause.** The comparison `unknown` counted as "equal, but unreadable", so another specimen under the same name could fill the holes.

**Fix.** The tile must have the size of the file, which `?compare` now checks on request. The slide must also be identified, by another tile with an equal ETag or by eight different sizes.
Equal content cannot be proven, because the checksum is lost with the tile. An older gateway ignores the size.

**Cost.** A slide that has lost all its ETags, and has few different sizes, must be deleted first, or imported.

**Tests.** `TestLostETagNeedsEvidenceOfTheSameSlide`, `TestCompareChecksTheSizeOfATileWithoutAnETag`.
