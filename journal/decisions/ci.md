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
