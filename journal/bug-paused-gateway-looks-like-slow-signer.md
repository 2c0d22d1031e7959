# A held DELETE undid a PUT that had waited at a paused gateway

- **Found by** the history tester, a model, on real processes: 6 of 6 acknowledged tiles were lost, behind a proxy that hid the close.
- **Cause.** A signature's age is measured when the request is read. After the pause both requests had about the same age and date, so the leader took them for consecutive writes of one slow clock.
- **Fix.** A write that may have waited unread for over 150 ms is logged with an unknown age.
- **Test.** `TestOldSignatureDoesNotUndoPutAtAPausedGateway`.
- **Cost.** After such a wait, a slow signer's next write of the key gets one 503.
