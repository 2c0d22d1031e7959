# Concurrent reads of one bad sector failed a whole disk

- **Found by** a tester, a model, once on processes.
- **Cause.** Eight consecutive read errors fail a disk, and each caller of one merged read counted.
- **Fix.** The disk then fails only if its label and up to four sampled chunk headers are unreadable too, without the page cache.
- **Test.** `TestConcurrentReadsOfOneBadSectorDoNotFailTheDisk`.
- **Cost.** Up to five more reads before a dead disk fails. A partly readable disk stays in service, and its damaged chunks are repaired one by one.
- **The probe.** The tester of this fix, a model, saw a disk with bad sectors, one of them the label's, fail under load in 1 of 2 runs. The probe's first error could complete a count that other reads had raised.
  Now only its last read fails the disk (`TestProbeOfABadLabelSectorAfterReadsOfABadSectorDoesNotFailTheDisk`).
