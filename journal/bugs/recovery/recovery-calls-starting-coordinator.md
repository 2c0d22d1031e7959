# `recover` called a coordinator that was still starting

- **Found by:** the tester of the recovery fixes, a model.
- **Showed as:** after the loss of every SSD, one of three runs failed with "peer has no handler for the method".
- **Cause:** the command waited for the survey handler, which a node adds before it confirms its map. The handlers for clients follow later.
- **Fix:** it waits for the last of the handlers that it uses.
- **Test:** `TestRecoveryWaitsUntilAnAdmittedNodeServesClients`.
- **Cost:** none.
