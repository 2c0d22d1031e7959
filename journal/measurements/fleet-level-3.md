# Separate machines at level 3

**Questions.** One machine cannot answer these, because its nodes share cores, a clock and a loopback network.

1. S2: do three-core machines serve the peak share through S3 with TLS, through the loss of two, with no stall above 1.5 s and no error? 6ff2f6d9 saturated on 24, 100 and 600.
2. L5: is put p99 there within 1.5 times that at 5% of the load, and within 2 times during a repair?
3. The reserve of processors and aligned rounds were tuned on one machine. Do they help where the network takes CPU time from the node, and clocks differ?

24 machines answer them where a loss hurts most, since a twelfth of all reads is then degraded. 100 answer them where messages to one peer no longer batch.
