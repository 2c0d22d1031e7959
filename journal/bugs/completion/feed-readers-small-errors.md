# Four errors of the feed's readers

Models found them by reading. Each now has a test.

| Error | Fix | Test |
|---|---|---|
| An outage folded a deleted slide into `purged`. It was written again, and its event had only the new keys. | The backlog behind such a directory is published without ranges. | `TestOutboxStaysBoundedWhileTheChangeLogIsDown` |
| With `--event`, the hourly repeat printed a completion that had ended. | A line is not repeated once a later change of its slide was left out. The cursor then waits for the next line. | `TestChangesRepeatNoOutdatedLine` |
| A Unix socket as the output got no protection of the cursor. | `SIOCOUTQ` shows its unread bytes, and its error shows a close with unread ones. TCP shows neither. | `TestUnixSocketShowsWhetherItsReaderHasRead` |
| A reader with a prefix shared the slot of those that catch up, once 64 KiB of other changes had passed. | A scan of up to 4 MiB has a slot of its own while its page is small. | `TestBusyFeedRefusesOnlyTheReadersThatCatchUp` |

A slide can also be written again after a purge, or after the outage, and before a slow reader has reached the `purged` event. Nothing has its name then.
That event has no ranges, so any key under it may have changed. The manual told readers to compare only their slides, and now says keys.
An open range in the first event of every slide would cover that too. It was not built: it gives readers with a prefix events for keys outside it.
