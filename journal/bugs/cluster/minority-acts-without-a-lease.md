# A minority acted without a lease

- **Showed as:** five of eleven nodes renewed their leases after a drain of a sixth, so they could serve beside a forced recovery. A cut-off node gave a revoked administrator its status and accepted `recover`.
- **Fix:** a leader in the minority refuses drains and removals, except a forced removal with the node secret. A node without a lease accepts `recover`, reports, usage and certificate renewals only with the node secret.
- **Tests:** `TestMinorityCannotRenewItsLeaseByDrainingOrRemovingNodes`, `TestCutOffNodeGivesARevokedAdministratorOnlyTheHealth`.
- **Left on purpose:** metrics and the public map are still served, because alerts and the route to the majority need them. Joining new nodes to a minority can also make it a majority, but needs the node secret.
