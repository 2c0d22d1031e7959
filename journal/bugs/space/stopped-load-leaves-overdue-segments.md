# After the load had stopped, overdue segments stayed although the cluster was far below 2.0x

- **Showed as:** on 21 nodes, 20 and 2 MiB stayed overdue 3 T after waves that had cost 1.6x in all.
- **Cause:** a stopped load lifted the cluster's limit for one turnover, but not the shard's.
- **Fix:** an overdue segment may then spend the shard's balance of all time.
- **Test:** `TestOverdueSegmentsSpendTheBalanceOfAllTimeOnceTheLoadStops`.
- **Cost:** a turnover that includes a stop can exceed 2.0x. The total stays within the budget.
