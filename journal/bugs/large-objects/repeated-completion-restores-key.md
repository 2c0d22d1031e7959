# A repeated completion restored a deleted key

- **Found by:** the connectors tester, a model, by reading.
- **Showed as:** in the simulation, a completion was acknowledged although its upload stayed open. An upload of one piece is not closed by the delete of its key, so a repetition could commit it again.
- **Cause:** the error of the close was left to the sweep.
- **Fix:** a completion repeats the close for 20 s, and then reports an unknown outcome. A repetition that finds its object closes the upload too.
- **Test:** `TestCompletionThatLeavesItsUploadOpenIsNotAcknowledged`.
- **Cost:** a completion gets 500 if the shard of its record fails between its commit and its close.
