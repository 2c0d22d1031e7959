# An empty If-Match made a write unconditional

- **Found by:** the connectors tester, a model, by reading.
- **Showed as:** a PUT or DELETE with `If-Match:`, as from an unset variable, replaced or deleted the tile. So did an empty `ETag` in DeleteObjects.
- **Cause:** an empty value was taken for an absent one.
- **Fix:** it is an ETag that matches nothing, and gets 412.
- **Test:** `TestEmptyETagMatchesNoTile`.
- **Cost:** none. A read still ignores an empty condition.
