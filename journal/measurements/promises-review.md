# The documents against the list of promises

The list has the 229 promises of version 2 (P), its 28 caveats (N) and its 30 contradictions (X). The lead, a model, read each row against the
documents of this release. That compares texts, and tests nothing. The limits of `bench` and the contents of `deploy/` (P208, P215) were not compared.

## Promises that are narrower now

| Row | Now | Why |
|---|---|---|
| P16, P18, P20, P21 | Hold for the Go and Python clients. Through S3 they have the exceptions under "Abandoned writes", which now also name resends and stopped clocks. | Version 2 broke them in these cases and more, without saying so. [Proof of the remainder](../bugs/write-ordering/hidden-close.md) |
| P15, P23 | A prefix delete whose response was lost can return an unknown outcome, and in three races can delete a key twice. | Version 2 could do that after any lost response. [An open bug](../bugs/write-ordering/prefix-delete-applied-twice.md) |
| P22 | Only a write of one key counts as the earlier of two. A batch gets 503. | The shortcut acknowledged writes that it never applied. |
| P28, P158, P207 | A node that reaches neither the control group nor half of the cluster refuses data after 10 s. | Otherwise it serves revoked credentials for ever. |
| P31 | An operator formats an empty capacity disk, and acts after four set-aside states. | X12: version 2 did the same. |
| P32 | A journal can exceed `journal_size` to free space or to unblock a shard. | Otherwise it deadlocks. |
| P35 | Only a 16+3 stripe survives three failures. | X6 |
| P53, P61 | Staged pieces and overwrites are sealed before a checkpoint, and overwritten segments are freed after one. | Otherwise a restore has neither content. |
| P55, P57 | docs/compaction.md lists the loads that exceed 2.0x. | Open bugs, with expected-to-fail tests |
| P80 | A shard boundary keeps a name, and the receipt says so. | X19; an open bug |
| P110 | A failed machine, network or proxy can cut an archive between members. | X9; an open bug |
| P156 | A Version 2 presigned listing gets 403. | Its signature does not cover the prefix. |
| P176, P189 | `recover` and `check-stop` refuse in more cases. | They approved losses. |
| P193 | Leveling ignores the budget while seals find the disks full. | Otherwise added nodes never relieve a full cluster. |
| P195 | An empty machine takes an ID only while all data is readable without that node. | Reused addresses lost tiles. |
| P225 | The connection limits shrink with the limit of open files. | Idle connections made nodes exit. |

## Contradictions

X2 to X8, X12 to X18, X20 to X28 and X30 are gone from the documents and from `--help`. The review changed the promise table of docs/guarantees.md for X1 and X19,
which lacked exceptions, and a Python docstring for X24. X9, X10 and X29 set the documents against the requirements: the documents are right, X9 and X10 are
known issues, and for X29 a `null` total is preferred to a wrong one. X11 remains for a chunk whose header is destroyed while its slot table is lost, a known issue.
