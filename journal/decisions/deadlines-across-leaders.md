# Deadlines across restarts and leader changes

## Problem

A segment that the cluster's budget cannot pay for is compacted once it has been due for T/2 and the load has stopped. Both times were in
memory. With all nodes restarting every 0.4 T, 2.2 MB of a 50% wave remained after T (`TestReclaimBoundHoldsWhileNodesRestart`).

| Deadline | After a restart | Now |
|---|---|---|
| A segment is overdue after T/2 | Started again | Stored |
| The load has stopped after T/4 | Started again | For the first T/4 of a process, its replicas' stored times count |
| A silent node is lost after the repair delay | Started again with each control leader | The silence is committed in steps of an eighth, or 15 s |
| The first lifecycle round | T/60 after the process started | A second after it leads |
| A slide is quiet after T/120; a segment's age | Start again | Unchanged: they defer a segment only until it has been due for T/4 |
| A closed bucket reopens after 15 s | Starts again | Unchanged: it needs a control leader that lasts 15 s |

## Options for the due time

- A field in the usage record needs level 2, and a replica does not know the level when it applies an entry.
- Each replica's own clock at the apply moves the time whenever a crash makes it replay the entry.
- Treating every loaded segment as overdue needs no record, but gives up the budget's margin and the wait for further deletes at each restart.
- Chosen: the time that every write operation already has, in records of a new kind. The first release loads only the kinds before the
  index, so it ignores them. A segment without a record counts as overdue.

For the repair delay, a calendar time of the node's failure would also count an outage of the whole cluster, and start needless repairs after a
cold start. Observed silence does not.
