# Behind nginx, Python applied a put twice

- **Found by** the clients tester, a model.
- **Showed as** a deleted tile that returned. nginx lost a response, and resent the PUT after a split.
- **Cause:** the gateway refused an outdated ticket without asking whether an earlier copy was applied. The client took each 503 for "no effect", and fetched a new ticket.
- **Fix:** after a split or a failover, the gateway divides the request by the ticket's shards, and resolves it there. After any other 503, the client keeps its ticket. Lost responses are now resolved after a split too.
- **Tests:** `TestCopyWithOutdatedTicketReportsEarlierEffect`, `test_refused_write_keeps_its_ticket`.
- **Cost:** a request whose ticket is over 30 s old at a split or a failover can raise `UnknownOutcomeError`.
- **Not covered,** by reading: a resent copy that is divided differently from the first, as when only the first fell back to staging; or one that arrives over 30 s later and finds its key changed. A call that only gets refusals raises
  `UnavailableError` although the first copy may be applied. A proxy that resends no write avoids all three.
