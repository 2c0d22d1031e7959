# The Python client's retry applied a write twice

- **Found by:** the clients tester, a model.
- **Symptom:** A gateway was paused between a write's effect and its response. 15 s later a deleted tile returned, and an acknowledged put was deleted.
- **Cause:** A write with an unknown outcome was signed and sent again as a new one.
- **Fix:** Write tickets (`docs/python.md`, `internal/cluster/router/ticket*.go`). Before a write, the client gets a fence and the range of each shard. Gateways derive request IDs from the call ID and the keys. After an ambiguous attempt, another gateway sends each shard an invalid write with that ID, first with the ticket's fence and then with the current one. The leader answers with the remembered result, or with a final refusal that stops the attempts in flight. Only then is the write sent again. Shards are unchanged, so this works at every level.
  - A write whose shard has another range or term than the ticket is refused. Otherwise another gateway could divide it differently, and `IsAfterTermEnd` could vouch for a term that it does not cover.
  - A direct write is resolved as staged writes too, since the first gateway may have fallen back to them.
- **Rejected designs:** Raising at once fails `test_calls_continue_while_nodes_fail`. Never substituting the client's fence starves an upload that takes longer than fences last. Treating the retry as a late write rests on clocks, and refuses a write that closely follows another of its key.
- **Limits:** The first attempt could still get a new fence from its gateway. See `bugs/python/python-held-attempt-undoes-delete.md`, which closes this, and `bugs/python/python-creates-bucket-twice.md`.
- **Test:** `python/tests/test_write_outcomes.py`: `test_lost_response_does_not_repeat_write`, `test_lost_request_is_sent_again`, `test_outcome_is_resolved_after_leaders_fail`. `internal/cluster/router/ticket_test.go` covers the probes. In one run of 549 calls through a proxy that dropped 15% of requests and 25% of responses, with node kills and splits, none was applied twice or lost, and 9 raised `UnknownOutcomeError`.
- **Cost:** One more round trip for each write request. One process, 6 KB tiles, 7 local nodes on a busy machine, median of 3: `put` went from 340 to 220 a second, and `upload` from 25,600 to 16,100 tiles a second. A lost request is sent three times in all. An outcome that cannot be resolved raises `UnknownOutcomeError`.
