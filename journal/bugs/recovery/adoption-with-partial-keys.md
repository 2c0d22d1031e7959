# A recovery from a stale survivor lost compacted tiles with partial keys

The operator tester, a model, found both causes by reading.

## A stripe was rejected as a whole

- **Cause.** If the known keys of an orphan had one locality, and an unmatched partial key might have another, the record's bounds would have hidden the stripe from a purge. It was not adopted, and so freed.
- **Fix.** It is adopted, with the greatest locality hash in `LastKey`.
- **Test.** `TestKeyBoundsOfAnAdoptedStripeCoverAPartialKeyOfAnotherLocality`. The loss was not reproduced in a cluster.
- **Cost.** Every purge reads such a stripe's directory, and its salvage scans more of the index.

## A partial key takes another tile's candidate (open)

- **Showed as** 184 of 1,190 kept tiles unreadable, in the simulation of a fixer, a model. Ten keys at a time shared 30 of their 900 bytes, and their content.
- **Cause.** `takeMatch` gives a member the least key with its prefix and content. That may be a deleted tile, or one with a member of its own. The member's own tile then gets none.
- **Tried in vain.** A second pass that copies the remaining candidates, as after an undone split. The cluster is full in this scenario, so the copy ran out of space with 148 tiles still unreadable. It was reverted.
- **Not tried.** Locating several tiles at one offset, which lets a segment's live bytes exceed its size.
- **Test.** `TestKnownBugRecoveryFromAStaleSurvivorLosesTilesWithAmbiguousPartialKeys`.
