# A bad sector at a disk's label was neither repaired nor reported

- **Found by** the storage tester, a model.
- **Symptom.** The probe failed every 6 s, but `health` stayed `ok`. The next start failed the whole disk, and with two more failures 7 of 60 tiles were unreadable.
- **Cause.** The probe took a readable chunk header as proof that the disk works, and did nothing about the label.
- **Fix.** It then rewrites the label from memory, through the file that was opened and identified at the start. The eighth such probe in a row fails the disk, so that its chunks are rebuilt.
- **Tests.** `TestProbeRewritesABadLabelSector` and `TestLabelSectorThatStaysUnreadableFailsTheDisk`.
- **Cost.** One block and a sync for each failed probe. A disk whose label cannot be repaired leaves service after about 50 s instead of at its next start, although its chunks are readable.
- **At a start,** an unreadable label failed the disk too. It is now rebuilt like a damaged one, but only if a slot table of the node locates a chunk of the disk, and the label is still unreadable afterwards.
  `TestUnreadableLabelIsRewrittenAtTheStart` and `TestUnreadableLabelIsKeptWithoutAMatchingTable`. Without a table, nothing shows that the disk is this node's.
