# `changes --from-now` saved no cursor if its first job failed

- **Found by** the clients tester, a model: the second run started from a new "now", and missed a completion, 3 of 3.
- **Cause.** Without `--follow`, the first page is synced, so it can have changes. The cursor is saved only after they are processed, and "now" has no start cursor.
- **Fix.** The command first resolves "now" with a read that is not synced, and saves that cursor.
- **Test.** `TestChangesFromNowSaveTheirCursorBeforeTheFirstLine`.
