# An unreachable catalog held up other puts, and a partial partition refused new slides (row 44)

- **Found by:** the developer of the senders' windows, and a tester, both models. Reproduced in the simulation.
- **How it showed:** with 32 writers to a new slide and no quorum in the catalog's shard, the same client's put to an existing slide was refused after 2.5 s.
  A leader that alone was cut off from the catalog's five nodes refused new slides.
- **Cause:** each blocked put waited for the catalog's timeout, and kept its part of the sender's window through all retries. A request was relayed only by the target shard's own nodes.
- **Fix:** after one timeout, a leader refuses calls to that catalog shard at once (`shard/catalog/route.go`). It probes the shard itself and through the other nodes of its own shard, and uses whichever
  reaches it. A write that a leader refuses as unavailable leaves the window for its backoff.
- **Tests:** `TestCatalogOutageDoesNotDelayPutsToExistingSlides`, `TestLeaderCutOffFromTheCatalogAcceptsNewSlides`.
- **Cost:** six probes at a time for each leader with blocked puts. Those puts are resent about every 50 ms, plus 10 ms for each MB, in place of every 500 ms.
- **Not covered:** the first 2 s, until the timeout; and a catalog that answers "overloaded". A node of an earlier release forwards nothing.
