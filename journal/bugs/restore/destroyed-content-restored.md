# A restore replaced a readable object by a destroyed one

**Found by** a model tester, after the loss of three machines' capacity disks.

**Cause.** The restore checked only the location of the past entry, which for a large object is its manifest. While any node was down it ignored all losses.

**Fix.** A live tile is replaced only by a content that is known to be readable, pieces included. Otherwise the key is `lost`, or `unknown` while nodes are away. A key without a tile still gets a content whose nodes are away.

**Cost.** One listing of pieces for each restored large object, and at most 128 of them in a request.

**Test.** `TestRestoreReplacesNoTileByAnUnreadableOne`.
