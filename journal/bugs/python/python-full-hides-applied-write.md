# "cluster is full" hid a write that a proxy had resent

- **Cause.** Refusals were resolved after the last attempt. A cluster stays full for longer than leaders remember a ticket, so this one [was not resolved](python-unavailable-but-applied.md).
- **Fix.** Each such refusal is resolved at once, and the next attempt gets a new ticket.
- **What failed first.** On a really full cluster, every large put then had an unknown outcome: its resolution stored the pieces again, and was refused too. It now stores none. A gateway of version 2.1 still does.
- **Tests.** `test_first_refusal_of_full_cluster_is_resolved`, `test_full_cluster_refuses_with_known_outcome`.
- **Cost.** While the cluster is full, each attempt sends its body twice.
