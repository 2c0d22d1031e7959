# Copies of summarized writes

Seeds with generations of two writes found two wrong answers at 9d76202f. In production, each needs the first attempt to have left the detailed history.

- Seeds 91 and 98: a resent conditional put got `not found`, although its first copy had been applied. The summary finds a put by its index entry, which a later delete had removed.
  A delete now also bounds the summarized puts before it. `TestDeleteDoesNotHideASummarizedPut` covers it.
- Seed 225: an SDK's retry was applied twice just after a finalization. The trailer of level 2 cannot mark a retry, and the leader took that for a first attempt.
  A leader at level 3 now treats such a write as a possible retry. Only random seeds cover it. Before the finalization, such a retry can still be applied twice.

A wrong first guess was that fresh signatures skip the summary. That change fixed none of the three seeds, and was dropped.
