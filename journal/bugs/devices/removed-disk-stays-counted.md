# A hung disk that resumed during its removal stayed counted

- **Found by** the operator's tester, a model.
- **Symptom.** `health` was `ok` without the disk's chunks, and a stop that `check-stop` approved made tiles unreadable.
- **Cause.** A reload took a removed disk for drained or out of service, and so did not change the storage epoch.
- **Fix.** The removal of any disk that is neither drained nor failed changes it.
- **Test.** `TestRemovalOfADiskThatHasResumedChangesTheStorageEpoch`.
