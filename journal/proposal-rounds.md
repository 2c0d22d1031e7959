# Proposals in rounds

**Problem.** With 512 closed-loop clients, S3 PUTs had fallen from version 1's 49,000 a second to 38,000, with most cores idle.
The stage histograms showed where a put of 10.9 ms waited: 3.2 ms for its proposal, 2.3 ms for the commit, and **4.7 ms for the apply**.

That load writes one slide at a time, so one shard's serial work limits it. A proposal ran under the sequencer's mutex, and coded staging had added
the coding, five checksums and a buffer of 1.67 times the payload to it. The mutex was held for 45% of the time. The apply needed it twice for each entry, and
also made the next proposal itself.

A proposal now holds the mutex only to take and to file its submissions, and the apply makes none.
