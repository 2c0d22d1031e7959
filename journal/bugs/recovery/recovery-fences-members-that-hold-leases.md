# `recover` fenced members that still renewed their leases

- **Found by:** the rechecker of the recovery fixes, a model, on processes behind nftables rules.
- **Showed as:** three of nine nodes accepted no connection from the others, but could open their own. They acknowledged puts until the control group was forced, and the recovery undid 1,166 of them. The printed time was right.
- **Cause:** [the wait for the leases](../cluster/fenced-members-keep-serving.md) assumed that a node which does not answer reaches no witness.
- **Fix:** a witness remembers each poll for the lease time, and its survey counts the sender as running. The command then reports the broken link.
- **Test:** `TestRecoveryRefusesWhileSilentMembersRenewTheirLeases`.
- **Cost:** a plan waits for up to 10 s after the last poll of a node that has since stopped.
- **Not covered:** witnesses of an earlier release.
