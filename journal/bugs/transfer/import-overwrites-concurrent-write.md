# An import replaces a concurrent change that keeps the MD5

- **Found by** the operator tester, a model.
- **How it showed:** A change of attributes during the read of the source was undone.
- **Cause:** The copy's condition had only the MD5.
- **Fix:** After it has its fence, each write reads the times of the tiles that it replaces. Fence checks are chained, so the commit of a large object runs this one too.
- **Test:** `TestImportBucket/attributes`.
- **Cost:** One batch of heads for each request that replaces tiles.
