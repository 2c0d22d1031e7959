# A create-only put over an existing key was acknowledged

- **Found by:** the tester of the large-object fixes, a model, from a lead.
- **Showed as:** a Go client with the verb `create` put other content to a key that S3 clients were overwriting, while single nodes were paused for 120 ms. Up to 3 puts in 20 s succeeded, in 2 of 3 runs. None had an effect.
- **Cause:** a write that yields to a gateway's earlier call was refused before its protection was set. It thus counted as an overwrite, which may be answered as applied just before a later one.
- **Fix:** the credential's protection is set first.
- **Test:** `TestCreateOnlyPutToAContendedKeyIsNotAcknowledged`.
- **Cost:** none.
