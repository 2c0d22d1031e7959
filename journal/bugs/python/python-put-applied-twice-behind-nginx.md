# Behind nginx, Python applied a put twice

- **Found by** the clients tester, a model.
- **Showed as** a deleted tile that returned. nginx lost a response, and resent the PUT after a split.
- **Cause:** the gateway refused an outdated ticket without asking whether an earlier copy was applied. The client took each 503 for "no effect", and fetched a new ticket.
- **Fix:** after a split or a failover, the gateway divides the request by the ticket's shards, and resolves it there. After any other 503, the client keeps its ticket. Lost responses are now resolved after a split too.
- **Tests:** `TestCopyWithOutdatedTicketReportsEarlierEffect`, `test_refused_write_keeps_its_ticket`.
- **Cost:** a request whose ticket is over 30 s old at a split or a failover can raise `UnknownOutcomeError`.

## Three more ways

The tester of this fix, a model, showed them in the simulation and with a test proxy.

| Cause | Fix | Test |
|---|---|---|
| A copy arrived after the leader had forgotten the result, and took the first copy's change for another writer's. | The [change log names the call](../write-ordering/resent-put-reported-as-refused.md), so the outcome is unknown. | `TestWriteWithTicketIsStoppedAtAnyAge`, which had required the refusal |
| A copy was divided differently, and so had other request IDs. | A leader applies no write with a ticket to a key that its call has changed. | `TestCallWithTicketChangesAKeyOnce` |
| One outdated key made the client drop the ticket of all keys. | It keeps a ticket for each key. | `test_refused_key_keeps_its_ticket_beside_an_outdated_one` |

- **Cost:** a leader indexes its change log while it gets Python writes.
- **Not covered:** a leader of an earlier release. A call whose resent copy and retries never reach a leader raises `UnavailableError`, although the first copy may be applied:
  its responses are those of an outage without a proxy.
