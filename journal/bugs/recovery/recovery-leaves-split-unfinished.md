# A recovery that undid a handoff left its split unfinished

- **Found by:** the fixer of the recovery, a model, by reading; reproduced by the tester of the recovery fixes, a model.
- **Showed as:** in the simulation, the child stayed pending while the health was `ok`.
- **Cause:** the parent started the copy again, which a child refuses once it is activated.
- **Fix:** the plan restarts such a child empty, even if it has a quorum.
- **Test:** `TestSplitEndsAfterARecoveryBetweenHandoffAndPublication`. Its cases in which the child loses all five SSDs passed before this fix, since the one for unfilled children.
- **Cost:** the plan can name a pending child that has a quorum.
