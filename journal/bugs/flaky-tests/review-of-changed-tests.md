# Review of the existing tests that changed between c9ba4a74 and 2ee6c1a8

Reviewed by a tester (a model) that wrote none of them. No change hides a product bug that the documents do not list. Two changes lose coverage, and two limits are looser.
"Run" is the old form on today's code. "Read" is a comparison of the diffs only. New tests in old files, and the tests in `weakened-tests*.md`, are left out.

| Test | Change | Verdict | Evidence |
|---|---|---|---|
| `TestRandomSteadyMixes…` | An expected failure at 2.0x became a pass with a limit of 1.1 times the cost of a mix with large metadata | **Looser**, but hides nothing | Run: seeds 1 to 24 pass the old limits, except 20 (5.15x) and 23 (2.95x). That load is in the known issues, and `TestRescansWithLargeMetadata…` is still expected to fail. CI's seeds 1 to 3 keep 2.0. Seed 23 may now write 4.6x or more, so the formula detects little. |
| `checkSteadyMix` | Mixes with labels above 1.87x may keep dead bytes up to the live bytes, not a sixth | **Looser; restore it** | Run: the old bound fails on none of seeds 1 to 24 (20 and 23 end earlier), nor in `TestRelabeledSlides…`. Nothing that was run needs the exemption. |
| `test_changed_descriptor_makes_its_slide_incomplete` | Also accepts "its last change is not" | **Loses coverage** | On processes at level 4, the server's state always gave the new text. So no test reaches Python's own check of the descriptor, which level 3 needs. That check works against nodes of 35b706de. Add a case at level 3. |
| `test_zarr_image_without_one_of_its_levels…` | The same | Accepted | Read: the new tests of labels and series reach `_require_levels`. |
| `testMarkerFollowsItsSlide` | Delivers the waiting markers before the reset | **Loses coverage**, hides nothing that was seen | Run: the old form passed 22 of 22. No entry gives a reason. A reset beside a waiting marker is no longer tested here. |
| `TestSmallMultipartOverwritesWithoutReadAccess…` | 40 overwrites became 200; no longer an expected failure; reads the content | Accepted | Run: 40 give 2.17x, and the window starts with earlier tiles still staged. 200 give 1.83x today, and fail with 2.90x on c9ba4a74. |
| `TestCrashAtEveryStep/seal` | 12 new tiles became 24, beside 10 staged ones | Accepted | Run: 12 fail within 500 ms, and pass within 10 s. The seal's random delay is older than c9ba4a74. |
| `TestOnlyPieceOfAnOverwrite…` and its two siblings | Takes the parts from `ListParts` | Accepted | Run: the siblings pass. This one fails with "multipart upload not found". Read: a part with content is now completed as a tile, so only the new form has a piece. |
| `TestUploadDoesNotStallWhileTheRackLimit…` | No longer an expected failure; other settings, one seed, and machines 0, 1, 2 and 4 | Accepted | Run: the old scenario passes, and so do machines 3 and 5. The limit is the same. |
| `TestUnmarkedRetryUndoesNothing…` | Four refusals after two calls in doubt, not two | Accepted | Read: the old count let a true retry undo a delete. One call still gets exactly two. `write-ordering.md` states the cost. |
| `TestRefusalsCoverTheAttempts…` | Each call is now replaced by the next | Accepted | Run: the old input gives "two lost" 2 refusals, not 4. It had two calls with one time, each replaced later, which is no history of one key. The expected counts are the same. |
| `test_task_writes_only_until_it_is_withdrawn` | Waits for the stream's batch, not for 50 ms | As strict | Read: the delay of 0.3 s and the assertions are the same, and the delay now always precedes the withdrawal. |
| `TestHeldVersionsExpireAfterTheRelease` | Waits one more undelete period | Accepted | The promise changed on purpose. A test of the longer time was added. |
| `TestWatchUploadsADeletedSlide…`, `TestHistoryForgets…` | A touch no longer counts as a rescan; the history is by file | Accepted | Read: the old case is kept as "all times", with the opposite result. That is the fix. |
| `memory_test.go` | The fake store observes its context; two expected failures pass | Accepted | The limits are the same. On processes, 300 callers of listings and batch reads got only right answers or 503 while three nodes were paused. |
| `WaitUntilHealthy`, `waitForCheckpoints`, `verifyRecovered`, `verifyTiles` | Accept a health that only lost tiles lower | As strict | Read: the health was `ok` in that state before. The recovery tests now also check the count or the health. |
| `TestAuditLogRefusesARestoreAfterAPurgeAtLevel3` | Replaced: the server reports `unknown` | Accepted | Read: exact counts, also across restarts and the finalization. On processes, no purged key was deleted. |
| `TestKnownBugAbandonedArchive…`, `…ZarrImageStaysComplete…`, `testKnownBugRenameWhoseCopyFails`, Lightning's last step | Became passing tests, beside narrower expected failures | Accepted | Read: each old scenario has a passing successor, and each remainder is in the known issues. |
| `TestFullClusterReclaimsAfterAnUndeletePeriod`, `…PayloadBlocksTheGroup…`, `…AuditRecordsSealedUnderJournalPressure…`, `…CheckStopApproves…`, `…ListingFailsAfterARecovery…` | No longer expected failures | As strict | Read: the same limits and scenarios. The audit test drops only its control without an audit log. |
| `testSecondFailoverKeepsARevocation` | Has its own backup site, and a further order of steps | Accepted | Read: its credential has no bucket, so the failovers of parallel tests concerned it. |
| The random simulation | One seed in four has an outbox of 512 bytes | Accepted | Read: one more condition. Those seeds check exact ranges less often. |
| `TestStallsDoNotMultiplyAttempts`, `TestFollowerRepeatsAPurge…`, `TestPurgeWaits…`, `TestRecoveryTells…`, `TestChangesContinue…`, `TestViewportsAvoid…`, `TestLookupsDecode…`, the follower's random trial, `testRenameWhoseCopyFails`, upload's fake gateway and fixtures, `test_example.py`, `test_upload_writers.py`, `test_dask_distributed.py`, `check_retries.py`, `check_haproxy.py` | More seeds, cases or assertions | Stricter | Read. |
| `writehistory`'s tests, `follow_partitions_test.go`, `operations_test.go`, four patches in `test/mutations` | Follow the code | Equal | Read. The patches apply; they were not run. |
| `test/measure/affinity.sh` | Removes `use_backend` from the shipped file | No test | Read: its figures hold only for writes with IDs. |

After this review, `checkSteadyMix` got its old bound back, the marker test runs in both forms, and a test with fixed states reaches Python's check of a descriptor. The random mixes keep their loose limit for large metadata.
