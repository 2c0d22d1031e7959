# Concurrent listings got 503 on a healthy gateway

- **Found by:** the tester of the gateway's fixes, a model. It came with bugs/gateway/listing-memory.md.
- **How it showed:** 256 callers that listed 1,000 keys got 12 refusals in 10 s, and 1,000 callers that listed 10 keys got 19. Version 2 gave none.
- **Cause:** 16 listings fit into the work memory. The others polled every 20 ms, so new requests took each release, and some waited for all of 5 s.
- **Fix:** in every pool of a gateway, a release goes to the oldest waiters that fit. Both loads then had no refusal.
- **Test:** `TestPoolServesWaitersInArrivalOrder`.
- **Cost:** a release visits every waiter. The limit of 16 remains: in one run each on a saturated machine, the 1,000 callers completed 20,677 listings, and 101,136 with version 2.
- **Failed attempt:** at first a served waiter still counted as stalled until it ran, so the next waiter evicted it, and it used its memory unreserved.
  The case of bugs/gateway/tar-digest-memory.md showed that. `TestPoolDoesNotEvictAWaiterThatItHasJustServed` covers it.
