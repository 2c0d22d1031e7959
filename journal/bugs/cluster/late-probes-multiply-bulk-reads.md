# On saturated processors, late probes multiplied the reads of a batch

- **Found by:** a CI run beside other work. A fixer, a model, reproduced it.
- **Showed as:** the final `GetBatch` of `TestPurgeErasesSharedSegments` timed out after 5 s. It makes 3,200 chunk reads, and takes 0.5 s with enough processors.
- **Cause:** a read was decoded without credit once a probe of its node was unanswered for 100 ms. With too few processors, every probe takes that long. About a third of the reads
  became eight to ten reads each, which filled the disks' queues and delayed the probes further.
- **Fix:** for a bulk read, the probe must be unanswered for the hedge delay too, which follows the mean latency. `.ci/run` no longer runs the simulation, which occupies every core, beside the tests in real time.
- **Test:** `TestSaturatedProcessorsGetFewExtraReads`, which fails without the fix. On processes, with the 12 nodes and 12 busy loops on one core during that read, 3 of 3 runs failed before,
  with 1,000 to 1,400 decodes without credit. With the rule, 3 of 3 passed, with 120 to 240. Without any such decode, that read still took 4 s.
- **Failed attempt:** no free hedge while more nodes of a stripe are late than it has parity chunks. Alone, it left 400 decodes, and 1 of 3 runs failed.
- **Cost:** on busy disks, the first bulk reads that meet a silent node wait for up to the 700 ms of the silence timeout instead of 100 ms, if there is no credit. Viewports are unchanged.
