# `inspect disk` exited with 0 on a raw device with an unreadable header

- **Found by** the operator's tester, a model.
- **Cause.** The scan that lets a rebuild pass a bad sector hid it from this command too.
- **Fix.** The scan returns the offsets that it has skipped, and the command fails with them.
- **Test.** `TestHeaderScanContinuesAfterABadSector`.
