# `recover --dir` started a removed node

- **Found by:** the recovery tester, a model, once.
- **Showed as:** the first `recover --dir --yes` failed.
- **Cause:** it started every stopped node. A removed one exits as soon as it gets the map, and may be the coordinator by then.
- **Fix:** it leaves out the nodes that `cluster up` leaves out.
- **Test:** `TestRecoverStartsNoRemovedNode` in `cmd/stripeseal`. Without the fix it shows the start, but not the failure.
