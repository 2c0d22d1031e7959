# `Upload` with `IfAbsent` got `ErrUnavailable` for indexed keys

- **Found by** a tester, a model, who repeated an upload after the slide index delay.
- **Cause.** A direct seal replaces a failing put by an empty one. That had a condition on the MD5, which an indexed tile does not have in the index.
- **Fix.** The replacement keeps `IfAbsent`. It costs nothing.
- **Test.** `TestUploadIfAbsentFailsItsConditionForIndexedTiles`.
