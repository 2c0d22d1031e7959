# Two checks depended on the schedule

Both failed in the last run of the simulation, after other fixes had redrawn it. A reviewer, a model, read the replacements.

- **`TestBitRotNeverReachesAReader`** corrupted the start of a payload on the leader's SSD. One replica has that fragment, and it was not the leader, so nothing was corrupted. The test now finds that replica, and requires exactly one. The reviewer judged it stricter.
- **`TestLargeObjectThatCannotFitWritesNoStripe`** required `ErrFull` for an object whose last 20 MiB were staged before a seal had failed. Staging is allowed there. The test now runs 8 seeds, of which one may accept the object, which must then read back.
  The reviewer **did not approve** its first form, which allowed two and skipped the last put. Both are changed as asked, without a second review. It is still looser than the original for that one seed.
- **The reviewer also found an open bug that both forms hid:** such an object seals about 40 MB before its first refusal, against the comment on `ExpectedSize`. No fix was tried. The comment now names the fill levels, and `TestKnownBugObjectBeyondUnevenDisksIsSealedBeforeItsRefusal` shows it.
