# An equal put over an unreadable held tile was acknowledged

- **Found by:** the developers, who had documented it as a limit; reproduced by the tester of the recovery fixes, a model.
- **Showed as:** the put succeeded, and the tile stayed unreadable.
- **Cause:** a protected put of equal content has no effect, and the state machine knows only of lost staged tiles, not of broken stripes.
- **Fix:** the leader answers such a put with the denial of its protection if it knows that the tile is on a missing chunk of a broken stripe.
- **Test:** `TestEqualPutOverAnUnreadableHeldTileIsDenied`.
- **Cost:** one index read for each such put, and 403 for it while too many nodes of the stripe are down.
- **Not solved:** a large object, whose pieces may be in another shard (`TestEqualPutOverAnUnreadableHeldLargeObjectIsNotAcknowledged`, expected to fail).
