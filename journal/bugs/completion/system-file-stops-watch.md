# A system file kept `upload` from storing a marked slide

**Found by** a tester (a model), on unchanged binaries. It was a regression of [the check for interrupted copies](watch-completes-during-copy.md).

**How it showed.** After `cp -a` of a directory with `_SUCCESS`, a new `.DS_Store`, `Thumbs.db` or `@eaDir` gave "a file was removed after the marker", and no upload.

**Cause.** The system entry changed the time of the directory, but was not counted as an arrival. A change without an arrival was taken for a removal.

**Fix.** The time of a directory shows no removal if it matches the creation or change time of one of its system entries. It still shows that the copy has not restored that time,
so the 20 s wait for further files stays: ignoring the time altogether would accept a running copy at the moment when it brings a `.DS_Store`.

**Cost, and what remains.** One `stat` and one `statx` for each system entry. A directory keeps only its last change, so a system file that is created after an interrupted copy hides that interruption.
On a file system without creation times, so does a later write to one.

**Test.** `TestSystemFileIsNoRemoval`.
