# Which clocks may date a change

The [write history](write-history.md) left two ways for a clock to date a change too early, so that an abandoned write undid it.

## A Go client's fast clock: fixed

The leader now ignores the age that a write without a gateway reports, and dates the call by its first arrival in the term.
That is after the call's start, whatever any clock shows. The first arrival, and not the last, keeps a refused write's rank.
`TestFastClientClockDoesNotHideItsPut` failed before. No existing simulation test changed or failed.

## A stop and a gain between two samples: fixed

`TestKnownBugClockStopAndGainHideDelete` stops a leader's clock for 200 ms before a delete, and lets it gain 200 ms afterwards.
Its samples equal those of a right clock, so no rule that uses a sample from before the change can be sound.
Each step below adds to the previous one. All three refuse that put. They ran against 70 late-write, gateway and cost tests.

| Step | Failed tests | Cause |
|---|---|---|
| `getMinElapsed` counts only between samples that were requested after the event | 16 | A change seems up to 5 s later. |
| A node samples its peers after each log append, each arrival at a leader and each start of a router's write, at most every 4 ms | 7 | Old samples are thinned to a quarter of their age. |
| Samples are thinned to a thousandth of their age, like receipts (`maxSampleCount` 24,000) | 0 | |

`bench put --s3 --duration 3s --concurrency 4 --tile-size 512`, five RAM-backed nodes, alternately, on a loaded machine: node CPU
for each put was 1,197, 1,169 and 1,201 µs without the samples, and 1,295, 1,347 and 1,276 µs with the second step (10% more).
The cost is up to 250 calls a second for each peer, whatever the write rate. The third step keeps up to 576 KB for each peer.

The first prototype was not merged because no time was left for the whole simulation suite. It also lacks a limit on the sampled peers, a
sample at the arrival of a request's headers and after a snapshot, and new values in `TestConfirmedElapsedTimeIsALowerBound`.

## The second prototype

Commit 460259e6 has the fix with a limit of three sampled peers, and also confirms a gateway's ages of up to 20 ms. The next commit removes it.
With it, 630 simulation tests passed and five failed. Those were not diagnosed, and its CPU cost was not measured. Its commit message lists them and the remaining checks.

## The five failures, and the third version

The third version is that commit with a token bucket: 8 samples at once, then one every 4 ms. That also redrew every schedule, so a pass of the last three rows proves nothing.

| Test | Cause | Change |
|---|---|---|
| `TestPutsThatWaitForAnElectionAllSucceed` | A regression. A checkpoint's append 3.9 ms earlier delayed the samples of a put, and three of five nodes died meanwhile. No two peers could date that put. | The token bucket. Under load, three failures within 4 ms of a write can still give 503 to a late write of its key. |
| `TestAuditDiscardReplacesBatchesOfRemovedNodesConcurrently` | 266 batches made five groups of 64, at 5 s each. | 256 at a time |
| The two in `blank_machine_test.go` | The blank machine joined because the data was readable without the three nodes, and the repair succeeded. A 5+2 stripe omits two of nine nodes, so the tests' premise depends on the schedule. | None |
| `TestFullClusterIsHealthyAfterARecoveryBesideAStaleSurvivor` | The first checkpoint after the recovery found the disks full three times, and then backed off. One segment stayed degraded, with too few chunks. The five chunks that the other nodes freed as orphans were of another stripe. | None. **Open.** Set `sampleBurstCount` to 1 on 2d407968 with this fix, or check out 460259e6. |

The whole suite then passed 634 tests and failed two others:

| Test | Cause | Change |
|---|---|---|
| `TestPutsInTheBacklogOfALeaderSucceed` | A regression. The leader was paused 2.4 ms after a put, before its samples, and never asked others about its own term. | It asks its followers whenever only the confirmation is missing. |
| `TestRestartDoesNotReadTheIndex` | The test summed the tiles while a put of `startSeal` was still retrying. | `runScenario` waits for those puts. |

The whole suite was not run again after those two changes.

## Cost, and where the request path spends its time

One run with the fix, without a control: the peak mix through S3 with TLS, five throttled RAM-backed nodes, 5,069 operations a second, at a load average of 280.
An operation took 551 µs of CPU, 6.1 messages, 44 system calls, 15 context switches and 265 allocations (56 KB).

| Inclusive share of `perf` samples | % |
|---|---|
| `runtime.schedule` | 16 |
| Apply, on all replicas | 12 |
| `rawsocket.Send` | 9 |
| S3 handlers | 9 |
| Allocation | 8 |
| Clock samples, only the calling task | 3.6 |

## Open

- The samples are JSON calls, with a task on each side. Next: a binary inline handler, or readings on the replication messages that flow anyway.
- No test covers the limit of three peers, or the samples after headers and snapshots.
- The planted bugs `sample-before-event`, `unconfirmed-short-call` and `unconfirmed-clock` were not run, and neither was golangci-lint.
- The two tests in `blank_machine_test.go` should choose three nodes of one stripe.
- No speed work on the request path was started.
