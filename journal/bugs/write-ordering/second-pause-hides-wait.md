# A second pause, or pipelining, hid a request's wait (A11, row 2)

- **Found by** the S3 tester, a model. The documents listed pipelining as a limit.
- **Showed as** abandoned PUTs that undid later writes, when a resumed gateway stalled again for 0.1 s.
- **Cause.** The deadline was computed again for each fence, from the latest pause only. And a request counted as sent after the previous response.
- **Fix.** Each read of a socket dates its input once. Input that was there before the read is dated by the last time at which the socket had none.
- **Tests.** `TestLaterPauseDoesNotExtendDeadline`, `TestPipelinedRequestKeepsItsArrival`.
- **Cost.** Up to three system calls for a request on a connection that has been idle for 20 ms, and about one in 20 ms on a busy one. Not measured.
- **Failed attempt.** The first version dated a connection's first request after its TLS handshake. `test/clients/run` then had abandoned writes behind nginx
  applied (`TestFirstRequestIncludesPauseDuringHandshake`).
