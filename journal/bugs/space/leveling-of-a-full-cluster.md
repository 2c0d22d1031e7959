# Leveling of a full cluster exceeds 2.0x (open)

- **Found by:** a tester, a model.
- **Shows as:** 2.49x while five nodes at 85% and two empty ones are filled to 86%: 19 MiB of seals, and 6 MiB of moves.
- **Suspected cause:** a stale `ErrFull` that keeps leveling outside the budget. The error is cleared by the next seal that succeeds, and whenever no seal is due.
- **Cause:** nearly all of those moves are needed. The disks have 10 MiB, so 86% is 60 MiB, of which the old nodes take at most 47.5. A new node gets one chunk of each new stripe, a fifth of the 19 MiB.
  So 5 MiB must move, and (19 + 5) / 11.4 is 2.1x. The only alternative is to refuse puts beside two empty nodes.
- **Test, expected to fail:** `TestKnownBugLevelingOfAFullClusterExceedsTheAmplificationLimit`.
