# `unreadable` listed an intact key after an interrupted large put

- **Found by** the operator tester, a model, on real processes.
- **How it showed:** Three machines lost their capacity disks during a large single PUT over an existing key. `unreadable --tiles` listed the key, which the runbook says to replace or delete, although its content was readable.
- **Cause:** `IsOpenUpload` accepted only the ID of a multipart upload, so the pieces of an open `PutObject` stood for their key.
- **Fix:** It accepts both kinds. The command names such a put in a line of its own, after the tiles.
- **Cost:** None. `health` stays `unavailable` until the put ends or its upload expires, as before.
- **Test:** `TestUnfinishedPutWithUnreadablePiecesDoesNotListItsKey`.
