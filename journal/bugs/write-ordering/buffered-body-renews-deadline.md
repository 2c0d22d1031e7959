# An abandoned large PUT undid a later DELETE (A9)

- **Found by** the history, S3 and clients testers, models.
- **Showed as** abandoned content in place of later writes, when a PUT or a tar upload had waited for a failover or a starting node with a part of its body unread.
- **Cause.** Each read of the body moved the time until which the caller counted as waiting, although the bytes had long been in the kernel.
- **Fix.** The deadline is set once, by the arrival of the request's head.
- **Tests.** `TestBodyDoesNotExtendDeadline`; `TestKeyLogSummarizesDroppedChanges` for the next point.
- **Cost.** Every long upload is late, and needs the history of its keys since it began. A log of 262,144 changes would have refused any tar upload of a large
  slide, by its own batches. So a replica keeps a summary of dropped changes for each slide, ignores the writes of the same connection, and needs only the
  deletes for a key that is absent. A long overwrite can still be refused in a slide that others write to.
