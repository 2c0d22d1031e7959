# Recovery guessed whether unsearched disks mattered

- **Showed as:** a checkpointed delete was undone, with three nodes off, or with two off beside removed or replaced disks.
- **Cause:** the search estimated from stripe widths, format times and running survivors whether a newer head could be hidden. Each of four earlier fixes added a term, and each left a hole.
- **Fix:** every node whose disks were not searched must be abandoned. The rule covers the control group too, so a refusal changes nothing. The refusal prints the command.
- **Tests:** the four in `recovery_unsearched_test.go`. Other recovery tests with machines off run the printed command (`recoverAsPrinted`).
- **Cost:** plain `recover --yes` fails while any machine is off. Ten tests needed the flag.
