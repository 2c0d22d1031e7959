# A pause between two clock reads made a signature look younger

- **Found by** reading, as an open lead. It was not shown on processes: the pause must begin between two consecutive calls.
- **Cause.** `noteSignatureAge` read the wall clock, then the monotonic one, and so subtracted a pause between them from the age.
- **Fix.** `convertToWallTime` reads the monotonic clock before and after the wall clock, and repeats that if the two differ by over 1 ms.
- **Test.** `TestPauseBetweenClockReadsDoesNotChangeWallTime`.
- **Cost.** One more clock read for each signed write.
