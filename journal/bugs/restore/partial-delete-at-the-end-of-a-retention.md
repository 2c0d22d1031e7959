# `delete` removed a part of a slide at the end of its retention

**Found by** a model, by reading the code.

**Cause.** The command compared the tiles' ages with its own clock. Leaders use the verified time, which is at least a second earlier, and loses shutdowns. In between, the older tiles went and the newest were denied.

**Fix.** The command deletes the newest tile first. If that is denied, nothing has changed. The leaders of two shards can still differ by the agreement of their clocks.

**Test.** `TestDeleteAtTheEndOfARetentionDeletesAllOrNothing`.
