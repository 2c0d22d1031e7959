# The shipped HAProxy files stalled requests after a machine's failure

**Found by** two testers (models). After a power cut, requests on open connections waited for 180 s. With the affinity file, a crash stalled a leader's slides for 2 s. Both files and the Prometheus file listed five of the manual's seven nodes.

**Causes.** A machine without power sends no reset, so only `timeout server` ended its connections. A server that `use-server` has chosen is persistent, so a bare `option redispatch` changed it only on the last retry.

**Fix.** `tcp-ut 10s` for data that is not acknowledged, keepalive probes for a request that has been, and `option redispatch 1`.

The tester suggested 5 s. Linux also applies that timeout to a closed receive window, and a gateway may wait for memory for 5 s before it reads a body. `on-marked-down shutdown-sessions` would cut the requests of a node that stops gracefully.

**Result.** The testers' scripts: 10.4 s, and at most 0.25 s.

**Cost.** An upload from which a gateway reads nothing for 10 s is cut.

**Test.** `check_server_lists` in `test/clients/check_haproxy.py` checks only the files' text. A power cut needs a network namespace.
