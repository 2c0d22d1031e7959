# A long PUT is refused because other keys of its slide change

- **Found by** the tester of the fixes for late writes, a model. Version 2 does not have it.
- **How it showed:** With no fault, a PUT of 135 s got 503 at its end, if it overwrote a key in a slide with other puts, or created one in a slide with deletes. A retry meets the same conditions.
- **Cause:** Since [its deadline is fixed at its headers](../write-ordering/buffered-body-renews-deadline.md), it needs its key's history since then. After one or two minutes, a replica had only a summary of the slide.
- **Fix:** A delete whose condition fails gives its key a summary of its own for 5 minutes, on every replica. A gateway sends one 10 s after a large object has begun, and then every minute.
  That summary starts as a copy of the slide's, so it omits no change.
- **Test:** `TestLongPutDependsOnlyOnItsOwnKey`.
- **Cost:** One commit a minute for each long PUT or copy.

At first every failing conditional delete took one of the 1,024 pins, as the third tester, a model, noticed: each abort and collection sends one. Now only a delete that is marked for it does.

After a split, the child had no pin for up to a minute, and the parent's pin expired although the child still needs its history. The tester of the large-object fixes, a model, showed both in the simulation.
A gateway now renews within a second of the split, and an expired pin stays until its place is needed (`TestLongPutDependsOnlyOnItsOwnKeyAfterASplit`).

Not covered: the keys of a tar upload, which are unknown at its start.
