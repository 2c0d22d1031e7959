# A full SSD is not reported under reads alone, and blocks the node's next start

- **Found by** the storage tester, a model.
- **Symptom.** Another program filled one SSD. `status` showed 2 survivable failures and `check-stop` approved two other nodes. After a cold start without those two, the node neither served nor logged, and 4 of 8 tiles were unreadable until space was freed.
- **Cause.** Opening the index creates files, which waits for space. `status` learns of a full SSD only from writes that stall.
- **Open.** The start now logs why it waits (`TestOpenLogsItsWaitForSpace`), which is no fix. None was tried: it needs space reserved for the start, or a report of the SSD's free space that lowers the survivable failures.
- **Test.** `TestKnownBugFullFileSystemBlocksOpen`, expected to fail.
