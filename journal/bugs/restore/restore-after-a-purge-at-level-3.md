# A restore deleted a tile after a purge or a salvage at level 3

**Found by** a model tester. [The fix](restore-after-a-purge.md) needs level 4.

**Cause.** Level 3 has no restore limits, so a key whose versions were purged, or whose time a salvage has raised, looks new.

**First fix.** The command searched the audit log for purges. That left Go's `Restore`, credentials that cannot read the log, and salvages unprotected.

**Fix.** The leader decides. Version 3 audits both acts, so before a plan deletes a key, the leader searches the log from `--as-of` to the end of level 3, and adds the acts of its own term from memory.
An affected key is `unknown`: it stays and is reported. So is every key that seems new, if that part of the log is unreadable or has expired. The map has the end of level 3, so a later `--as-of` searches nothing.
The command keeps its refusal only below level 4, against leaders of version 3.

**The same mistake in completions.** At level 3, a restore also completed a slide whose tiles were partly purged, and exited with 0. That may be the wrong slide that a tester once saw in a half-upgraded cluster; its script is lost.
The leader of a marker now asks the same search, and the first shard reports an overlapping purge.

**Rejected.** Refusing every delete of a restore at level 3, or every purge of retained tiles: both stop ordinary use. A limit disguised as a version would reach only one child of a split.

**Cost and limits.** For a time before level 4, the first shard's node and each node that plans a delete or a marker list the log once for each new term. A key that is really new is `unknown` too: under the purged prefix, and anywhere after a salvage, whose record names no key.
An act whose record a crash has lost is missed after the next change of the leader. Nothing else stores it at level 3.

**Tests.** `TestRestoreAfterAPurgeAtLevel3DeletesNoKeyThatHadATile` and `TestRestoreAfterASalvageAtLevel3DeletesNoUnchangedTile`, each in the same term, after a restart, and after the finalization.
`TestRestoreAfterAPurgeAtLevel3CompletesNoSlideThatLacksATile`.
