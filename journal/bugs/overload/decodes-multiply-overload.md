# A slow cluster multiplied its own reads

**Found by** the run on 600 machines, whose disks read 7 bytes for each byte served at the whole peak. The testers are models.

**Cause.** A read decoded from 16 chunks, without any limit, if its node was demoted, marked unresponsive or silent for 100 ms. Under overload many nodes are.
It then queued for decode memory, for 2.6 s on average, and ignored its target's answer meanwhile. Its abandoned reads stayed in the disk queues.
A viewport that arrived slowly began as samples, whose ranges were read again in a higher class although no disk had a queue.

**Fix.** Decodes around live nodes need credit and free memory, late reads are canceled, and a range is read again only if its class is measurably slower.
[The decision](../../decisions/read-hedging.md) has the exceptions, the measurements and what failed. The first version made reads without credit wait 700 ms for a stopped node.

**Cost.** If over one node in 100 is demoted, a read from a really slow one waits 60 ms or more before it decodes, and up to eight times that without credit.
A scan waits longer than before for a slow node that is not demoted yet. A slow credential's single misses gather for up to 40 ms instead of 8.

**Tests.** `TestSlownessOfAllNodesCausesBoundedWork`, `TestViewportsAvoidFewFaultyNodes`, `TestViewportsThatArriveSlowlyAreReadOnce`, `TestHedgedReadIsCanceledAndNotRepeated` and
`TestCanceledReadsLeaveTheDiskQueue`. A quarter of the seeds of `TestRandomFaults` have no credit for decodes.
