# A few nodes reach 2.2 GB after their start

**Found** in the first run on 600 machines, where three nodes had 2.2 GB against a median of 0.6. One of 270 repeated it, and its heap profile had only the allocations of package initialization, so at most one collection had run since.

**One cause.** `heap.KeepHeadroom` sets the collector's percentage for the live heap, and updates it when a collection frees a sentinel object. At the start the live heap counts as 4 MiB, which gives several thousand percent.
If a collection was marking at that moment, it kept the new sentinel, so the percentage was applied to its result of some tens of megabytes. The next collection then came at about 2 GB, or after the runtime's two minutes.

**Fix.** The first call waits for a running collection. It costs nothing later.

**Test.** `TestHeapGoalIsRightAfterAStartDuringACollection`: without the fix the goal is 586 MB for 32 MB of live data.

**Still open.** With that fix, six of 600 nodes again grew to 2.2 GB, and stayed there. So the sentinel's cleanup is missed in another way too, or the cause is elsewhere. No heap profile was kept.
To try: a timer that also updates the percentage, or a cap on it.
