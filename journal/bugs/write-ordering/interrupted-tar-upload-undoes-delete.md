# An interrupted tar upload undid a later DELETE (A8)

- **Found by** the history tester, a model.
- **Showed as** a deleted object that returned after curl had exited, without any proxy.
- **Cause.** With its probes used up, the gateway took a read of body bytes as proof of an open connection. They came from the send buffer of a closed socket.
- **Fix.** Only data that the caller has acknowledged confirms it, and [the body does not extend the deadline](buffered-body-renews-deadline.md).
- **Test.** `TestReadDoesNotConfirmCaller`.
- **Cost.** A tar upload fails at a key that another caller has written since the upload began. The case's set-up relied on such overwrites, and was replaced.
