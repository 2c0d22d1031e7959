# Concurrent CI steps

`.ci/run` took 31.5 minutes. Most of its twelve steps wait in real time, and they ran in turn.

It now has two phases. The first compiles, lints and fuzzes. The second runs five sequences of steps at once, with the simulations at the lowest priority.
A failed step does not stop the others, so one run shows every failure.

At bd8b9333, on 32 cores with warm caches and some other load, it took 978 s:

| Sequence | Steps, in seconds |
|---|---|
| First phase | 69, for the fuzzing |
| Go tests | 660 for the simulation, beside 258 for the other packages |
| Python, module, pyramid | 457, 8, 39 |
| Clients, browser, deploy | 274, 107, 37 |
| Race detector, upgrade, nodes with the race detector | 579, 71, 98 |
| Planted bugs, 300 seeds | 704, 205 |

The last sequence decides, and it is limited by CPU. The planted bugs have grown from 24 to 54. Each needs its own build, and its search runs many seeds at once although an early one usually fails.
Not tried: fewer concurrent seeds for each planted bug, and not repeating seeds 1 to 48.

- Beside eight other test runs, at a load of about 180, three tests on real processes had requests time out: `TestUpgradeUnderLoad`, `TestDrainOfANodeResumesAfterCrashes` and `TestLossOfARackIsSurvived`.
  They are unchanged, and passed in the run above. If they fail on an idle machine, start fewer sequences at once.
- `nice` has no effect between sessions when the kernel groups tasks by session, as it did here.
- The first fuzz run found a scan request that did not survive a round trip. After its fix, 100,000 inputs for each of 29 targets found nothing.

## After a run of 30 minutes

At dd6750b1 an uncached run took 23 minutes on the idle machine, and 30 in CI. Two sequences were too long, and neither was limited by CPU alone:

| Sequence | Before | Change |
|---|---|---|
| Planted bugs, 300 seeds | 1,164 s + 194 s | One build took 91 s of CPU and 46 s on a busy machine, and there were 106, four at a time. `test/mutations/combine` now merges 105 of the patches into one build. Eight searches run at a time, beside the seeds. |
| Packages, race detector, upgrade, racing nodes | 268 s + 518 s + 163 s + 133 s | The last two run beside the race detector. |

The first phase ran 32 packages of 32 tests each, beside simulations on every core. It now runs 8 of 8, and only the simulation's package, on half of the cores.
That costs little: `cmd/stripeseal` is the longest, and took 275 s with 8 at a load of 100, because 220 s of its tests are serial. The simulation's package needs 4,800 s of CPU.

The search skips a seed that the unpatched code fails too. That cannot hide a missed bug, which still needs a seed that passes without the patch. The script did not require the seed to fail alone
with the patch, and now does. A skipped seed is a bug of the product or of its test, which only the output reports.
