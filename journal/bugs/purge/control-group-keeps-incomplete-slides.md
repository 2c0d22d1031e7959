# The control group of a backup kept the names of purged slides (O20)

- **Found by** a tester, a model, that read the code.
- **Showed as:** after a purge at the backup, `status` still listed the slide if the follower had stopped. Earlier records stayed in the index stores of the control group's nodes (read), and in their journals unless they also had a shard.
- **Cause:** a follower stores its incomplete slides in the control group, and a purge reached only the shards.
- **Fix (level 4):** in a bucket that is or was a backup, the first shard's purge asks the control leader for the stored slides under its prefixes, and has it remove those without tiles, and the text of each follower's last error.
  The first fix covered only the incomplete slides. A tester, a model, then found a name in `protected_directories`. Those and the pending searches for deletes are now covered too.
  The control group is then erased like a shard. Nodes that do not confirm are pending in the receipt.
- **Rejected (not built):** hashes in place of the names, since a failover must print them. Removing every slide under the prefix, which would hide live incomplete slides.
- **Cost:** each purge of a backup erases one more group, and lists each such slide once.
- **Not covered:** a running follower stores a name again for as long as the source has that slide.
- **Open, and no fix was tried:** the cursor of an unfinished listing has the name of the next directory. A follower that is stopped in one keeps that name until it continues (`TestKnownBugCursorOfAStoppedFollowerKeepsAPurgedName`).
- **Test:** `TestPurgeErasesTheNamesThatAFollowerHasStored`.
