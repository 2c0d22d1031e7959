# An abandoned put of the fault harness replaced a later one

- **Found by:** `TestRequestsFailInTimeBeyondTolerance`, once, in a run of CI and before its first fault. A caller gave up after 4.6 ms, and that put took effect after its next, acknowledged one.
- **Cause, inferred and not proved:** parallel tests start node processes, and a child shares the caller's socket from its fork to its exec. `Close` then sends no FIN, and the socket still acknowledges the gateway's probe.
  That is the documented [hidden close](../../../docs/write-ordering.md#abandoned-writes) within 100 ms, which the harness did not intend for this caller.
- **Change:** the harness shuts the socket down before it closes it. The checker, the timeouts and the workload are unchanged.
- **Review:** a model that did not write the change read the ordering path and its changes since 35b706de, found no cause there, and judged the test as strict as before. If the violation shows again, it is the product's.
