# A few nodes reach 2.2 GB after their start

**Found** in the first run on 600 machines, where three nodes had 2.2 GB against a median of 0.6. One of 270 repeated it, and its heap profile had only the allocations of package initialization, so at most one collection had run since.

**One cause.** `heap.KeepHeadroom` sets the collector's percentage for the live heap, and updates it when a collection frees a sentinel object. At the start the live heap counts as 4 MiB, which gives several thousand percent.
If a collection was marking at that moment, it kept the new sentinel, so the percentage was applied to its result of some tens of megabytes. The next collection then came at about 2 GB, or after the runtime's two minutes.

**Fix.** The first call waits for a running collection. It costs nothing later.

**Test.** `TestHeapGoalIsRightAfterAStartDuringACollection`: without the fix the goal is 586 MB for 32 MB of live data.

**The second cause.** With that fix, six of 600 nodes again grew to 2.2 GB with their first load, and stayed there. The lead (a model) found why by reading Go 1.26's runtime.
The sweep queues a cleanup on the processor (P) that it runs on, and flushes the queues of the present processors at its end. `(*p).destroy` does not flush.
A node lowers GOMAXPROCS under a light load (`adaptThreadCount`). If that happens between the sentinel's sweep and the end of that sweep, the cleanup waits until the processor returns,
which a lightly loaded node never causes. The percentage for the small heap of the start then stays, and only the memory limit starts collections.

**Its fix.** The sentinel has a finalizer, whose queue is global. It costs nothing. The product has no other cleanup.

**Its test.** `TestPercentIsUpdatedAfterAReductionOfGOMAXPROCS` failed 6 of 6 runs without the fix, in its first or second trial.
No heap profile of the six nodes was kept, so that this was their cause is inferred from the symptom.
