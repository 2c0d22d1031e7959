# An equal put over an unreadable held tile was acknowledged

- **Found by:** the developers, who had documented it as a limit; reproduced by the tester of the recovery fixes, a model.
- **Showed as:** the put succeeded, and the tile stayed unreadable.
- **Cause:** a protected put of equal content has no effect, and the state machine knows only of lost staged tiles, not of broken stripes.
- **Fix:** the leader answers such a put with the denial of its protection if it knows that the tile is on a missing chunk of a broken stripe.
- **Test:** `TestEqualPutOverAnUnreadableHeldTileIsDenied`.
- **Cost:** one index read for each such put.

## Second fix

- **Found by:** the two testers of the recovery fixes, models, by reading.
- **Showed as:** the put still succeeded over a large object, and at a leader that had not verified its chunks. It got 403 while nodes were only down.
- **Fix:** the leader asks about unverified chunks at once, and lists the pieces of a large object. Lost content gets the denial. Content that too few nodes confirm gets a refusal (503), which an earlier client reports as an unknown outcome.
- **Test:** `TestEqualPutOverAnUnreadableHeldLargeObjectIsNotAcknowledged`, `TestUnverifiedChunksDoNotCountAsIntact`.
- **Cost:** one listing of the pieces for each equal put of a large object.
- **Not covered:** damage that no node has noticed, a failure that the cluster map does not have yet, and a lost staged tile before it is marked.
