# Two wrong clocks misdated changes

**Found by** a model tester, with two virtual machines 600 s ahead and a third node down. The simulation had hidden it, by ignoring every restore after any clock fault.

**Showed as** a restore that deleted acknowledged tiles and revived deleted ones. With clocks a year behind, `--list` omitted slides.

**Cause.** With three or four samples, the wrong pair is a majority or wins the tie, and the result was stored as exact.

**Fix.** Unless three samples agree, the verified time picks the right one. It loses shutdowns, so a node adds the lag that it last saw. If it has seen none and no sample fits,
the version gets a range (level 4), and a restore to a time within it reports the key as `unknown`.

The simulation then found a node with a wrong wall clock and a monotonic one that ran 20% fast, which dated changes up to 0.8 s late.
A node now samples its peers again whenever its two clocks have drifted half a second apart, in either direction.
That did not fix a second seed, in which the fast clock had advanced the verified time. That time now dates a change only if it is 2.5 s ahead.

**Rejected.** A range whenever fewer than five clocks answer: one clock that is a year ahead would make those keys unknown for a year.
A range whenever the cluster time jumps against the verified time: that cannot be told from a pause of all virtual machines, or from a shutdown.
So three or more wrong clocks still misdate changes, and the simulation's model excuses only those runs. It accepts `unknown` from clocks only after a shutdown of all nodes.

**Tests.** `TestTwoWrongClocksMisdateNoChange`, `TestFastMonotonicClockMisdatesNoChange`, `TestChangesOfAnUncertainTimeAreReported`, and the clock faults of `TestRestoresUnderRandomFaults`.
