# A retry undid a later put after another caller's equal call

- **Found by** the history checker on 6105d753, run by a model. It is **open**, and has no test. It imitates the clients over raw HTTP; the real CLI has not shown this.
- **Showed as:** caller A's `DELETE k` was applied, and its response was lost. After a put of `k`, caller B sent an equal `DELETE k`, whose three attempts were all refused.
  After further puts, A's second attempt was applied, 1.9 s after its first, and deleted an acknowledged tile. No node had a fault.
- **Cause (from the trace):** the refusals are counted for a request's digest, not for a caller. B used up those that A's retries needed.
- **To try:** A and B have the same bytes, so one of them must fail, or a later write can be undone. Refusing all equal calls for the CLI's longest backoff would protect A, and fail B.

A second violation of that run is not traced. A put with rclone's `User-Agent` was applied again after 1.8 s, and undid later writes.
The checker imitates a lost response by reading it and resetting the connection. It did so while a fault dropped packets, so the gateway may have seen the acknowledgement and no reset.

| Run of two minutes on 6105d753 | Key operations | Faults | Violations |
|---|---|---|---|
| The default workloads | 1,487,889 | 16 | 0 |
| `-tls -undelete-period 1h -workloads hot,sdk,feed,timeline,restore,held,slides` | 2,705,063 | 15 | 0 |
| `-nodes 5 -faults loss,loss,reset,kill,terminate -max-downtime 3s -workloads unmarked -think-time 20ms` | 55,571 | 28 | These 2 |

[This patch](../../measurements/history-checker-level-4.patch) has the testers' changes to the independent checker.
