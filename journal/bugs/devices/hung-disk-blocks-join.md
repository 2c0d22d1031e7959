# A hung capacity disk kept a node with a new SSD from joining

- **Found by** the operator's tester, a model; earlier testers had it as a lead.
- **Symptom.** The node waited without a message, although its other disk had its ID. A hang in the rebuild was never named.
- **Cause.** The reads of the labels had no timeout, and no watchdog ran between a disk's inspection and its service.
- **Fix.** A label that takes over 10 s counts as unreadable, and a watchdog covers the rebuild.
- **Tests.** `TestFindOwnerDoesNotWaitForAHungDisk`, `TestHangDuringARebuildIsReported`.
- **Cost.** The start waits twice for such a disk. A raw device that hangs at its label is still open, so it needs a reload once it resumes.
