# One late chunk read stalled later gets for up to 30 s

- **Found by** seed 195 of `TestRandomFaults` on e275643c, traced by a model.
- **Symptom.** A get timed out after 5 s, although health was ok.
- **Cause.** A bulk fetch began at 3.78 s, while two holders of its 4+2 stripe were lost. The network held one of the four other reads, whose timeout is 30 s. The get at 6.11 s shared
  the fetch's extent, and no promotion was possible. The suspects were wrong: the pacer does not run in the simulation, and the session had not changed this code.
- **Fix.** A fetch that has asked for every chunk and is unfinished after 2 s starts a second attempt. The first success wins.
- **Tests.** `TestStalledFetchIsRepeatedOnce` takes 30 s of simulated time without the fix. With the fix applied to e275643c, seed 195 passes.
- **Cost.** At most one more fetch for each extent, charged to the budget for hedges, so an overload cannot multiply its reads. An unreadable range fails only when both attempts have. Not measured on processes.
- **Limit.** The second attempt has the first one's layout. If it fails or stalls too, later gets still wait for the first.
