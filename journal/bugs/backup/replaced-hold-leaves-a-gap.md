# A hold that the main site replaced by another left the backup with none

- **Found by** a tester, a model; d058243f has it too. The main site set a second hold on a study, and released the first. After a failover in the next rounds, the backup's lifecycle rule deleted 20 of 20 held tiles.
- **Cause:** the follower delays a new hold until the earlier changes have arrived, but copied a later release at once.
- **Fix:** a released hold stays while an overlapping hold of the source is not set. It goes earlier only if it denies a change of one of its own keys, which the source may have made between the two. A hold that is set again follows the same rule; a denied key of any study used to release it.
- **What remains:** if the backup has an [older version of a held tile](copied-hold-denies-its-own-tiles.md), that denial looks the same, and the gap returns (`TestFollow/known-gap`, expected to fail).
- **Test:** `TestFollow/hold-replaced`.
