# A refused body outlasted the gateway's linger time

**Found** by CI: `TestOversizedRequestsAreRefused/tls` failed once with a broken pipe after 2.3 s, under the race detector on a starved machine.

**Cause.** A closing connection discarded a refused body for 2 s in all. A caller that needed longer for its 32 MiB got a reset instead of the error response, as a real one on a slow link would.

**Fix.** The gateway goes on for up to 16 s while each 2 s bring 256 KiB. The test is unchanged. CI also bounds the concurrency of its race tests, which had starved the others.

**Test.** `TestRefusedBodyIsDiscardedWhileItFlows`.
