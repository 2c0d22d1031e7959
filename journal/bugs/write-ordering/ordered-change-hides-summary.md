# An abandoned put restored a tile whose delete was summarized

- **Found by** a tester, a model: a connection puts a key and stalls in a second put, the key is deleted, and 1.6 million further deletes follow.
- **Cause.** A change by the same connection makes the key's *earlier* changes irrelevant. `changeSearch.addKey` also skipped the other log's summary, which can have later ones.
- **Fix.** A bound of the summary is ignored only if it precedes the ordered change. That covers the mirror case, a summarized put after an ordered delete.
- **The same mistake** was in `Copy.IsReplaced`, which ignored the summaries and the delete of a whole slide.
- **Cost.** Such a late write is also refused after a summarized delete of another key of its slide, as other late writes are.
- **Tests.** `TestSummarizedHistoryAcceptsNothingThatTheFullOneRefuses`, `TestCopyCountsAsReplacedByASummarizedChange`.
