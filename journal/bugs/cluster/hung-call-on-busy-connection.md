# A client's call to a hung handler never timed out on a busy connection

- **Found by:** the tester of the gateway's fixes, a model, by reading. It was shown in a unit test, not on a running cluster.
- **Cause:** any transfer on a connection stopped the timeouts of all its calls.
- **Fix:** frames arrive in order. The answer to a later call proves that the request has arrived, and the answer to a call that starts a whole timeout after that
  proves that the handler is late. The call then times out, whatever is in transfer.
- **Test:** `TestHungHandlerTimesOutOnABusyConnection`.
- **Cost:** none. On a busy connection the timeout is longer by 0.7 s and two round trips.
