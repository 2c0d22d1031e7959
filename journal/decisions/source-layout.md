# The source layout and its names

`internal/` had 45 flat packages, with test tools among the server's. Several words had two or three meanings.

The packages are now in ten directories, by the part of the system that they implement. Package names did not change, so only import paths moved.
A grouping by import layer was rejected on paper: it would put `stripe` beside `replication`, and away from the `segment` that it writes.

A script did the renames on tokens, and left JSON tags and other stored strings alone. Simulation seeds 1 to 6 gave the same counts before and after: 62,483 operations,
87 faults, 83 splits and 397 snapshots. The script could not tell meanings apart within a package. It named a revoked incarnation `BootstrapNode`, which later became `NodeIncarnation`.

| Earlier name | Now |
|---|---|
| audit (of replication) | redundancy check |
| checkpoint (of the journal; of a slot table) | log truncation; table snapshot |
| witness (a node; a disk record) | lease voter; rollback marker |
| fence (a map version), fenced (a member) | expected version, revoked |
| displaced (a file; a node) | file replaced; ID reassigned |
| founder, silent, room, lent | bootstrap node, unresponsive, capacity or free space, referenced |

The journal's bug entries were sorted into areas by patterns on their file names, so some are in a neighbouring area.
