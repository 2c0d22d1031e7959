# Review of the existing tests that changed between 2ee6c1a8 and 766b5caf

Reviewed by a tester (a model) that wrote none of them. No change hides a product bug that the documents do not list. Six ask less than before, and are in bold.
"Run" is the old form on today's code. "Read" is a comparison of the diffs only. New tests in old files are left out.

| Test | Change | Verdict | Evidence |
|---|---|---|---|
| The feed's checker, `hasMarkerDelete` | Excuses a purged nested slide once its marker was deleted | **Looser**, for a documented case | Run: the old form passes seeds 1 to 30, so the excuse is rarely needed. Read: the check "is complete" comes first and stays. Any delete of the marker counts, even a refused one, or one before its last put. Requiring a delete that may follow the last acknowledged put would be tighter. |
| `TestRandomRecoveries` (e939301b) | The 2 minutes must pass before the checkpoints fail | **Looser**, and right | Run: the old model passes all 18 seeds, once the panic below is fixed. No product can write a checkpoint that the test rejects. Tiles from before the printed time are checked as before. |
| `TestFullClusterReclaimsTheSegments…` (47e192fa) | Puts tiles while the map shows no pressure | **Looser**, hides nothing unlisted | Run: the old form fails at 84.6% full and 2.16x, which is the known issue of a spent budget. Read: a stall under pressure still fails, as does a refused put. Its original bug was not planted again. |
| Healing of the random simulation (26d05aa7) | Erases a disk whose label is damaged | **Looser**, and narrow | Read: it needs an injected corruption of that disk, a lost SSD of that machine, and that error. A new test requires that a node with its SSD needs no erase. |
| `TestReplicasWithLostCommittedEntriesRejoin` | Became an expected failure, beside a test that the state is kept | **The bug is open again** | Read: its fix lost acknowledged writes and was withdrawn. The known issues list it. |
| `TestRefusalsCoverTheAttempts…`, `TestRepeatedCommandSucceeds…`, `TestResentFirstAttempt…` | A command with many connections is refused without a limit after a lost response or a crash; one on a new connection twice more | Stricter on safety, **looser on availability** | Read: the refusals rose, except that "two lost" gives one connection 29, not 58, since each connection now has its own count. The journal records the cost, and an expected failure shows a part of it. |
| `test_thread_of_interrupted_scheduler_…` | Uses the real `dask.threaded.get`, not a stand-in | Stricter | Run: the old form, with the renamed wrapper, passes, and its expected failure still fails. |
| `TestFollow/image-part` | An equal put of the descriptor replaces its delete | Accepted | Run: the old form times out waiting for the completion to end. The owner now deletes the descriptor itself before the marker. At that moment the backup equals the source, and is rightly complete. |
| `TestFollow/partition-rate` | The other partition advances for one wait only | Stricter | Run: the old form passes. The limit on reads is the same. |
| `TestFollow/rename-twice`, `/known-rename` | 2, 3 and 11 renames must pass; only endless ones are expected to fail | Stricter | Read. |
| `TestFailback/attributes` | Counts all reads of the tile and expects 1, not no HEAD | As strict | Read: the one read is its first copy. |
| `checkReclaimWithLargeCheckpoint` | Two variants, and fills until 7 s of refusals | Stricter with short keys | Run: both old tests pass. With long keys it dropped a condition that always held. The refusal after a split has its own expected failure. |
| `checkSteadyMix`, `getMaxAmplification`, the rescans | Lower limits; waits 2 minutes more with large records | Stricter | Run: the old form passes seeds 1 to 3. Read: with large records it allowed dead bytes up to the live bytes. |
| `TestKnownBugHealthIsOKBeside…` | Removed for `requireIncompleteObjects` | Accepted | The successor passes, and uses a real recovery. The old one deleted a piece by hand, which `health` still would not show. |
| The expected failures of the overlayfs, the label, the bad sectors, the abandoned archive and the small journal | Became passing tests | Accepted | Read: each has a successor with that fault. The overlayfs test injects EXDEV through a function, not the system call. The small journal's wear has a new expected failure. |
| `TestStartReserve…` | Expects a partial release | As strict | Read: it has exact counts for the new rule. |
| `slide-indexes.sh` | Always 99% of the sealed tiles, with 300 bytes by default, not 200 | A stricter limit on an easier load | Read. Its author measured only 45% with 200 bytes. |
| `TestOpenLoopPutsShareSyncs`, `TestStallsDoNotMultiplyAttempts`, `TestOutboxStaysBounded…`, `TestBusyFeed…`, `TestLargeObjectsThatReturn…`, `TestSDKRetry…`, `testSecondFailoverKeepsARevocation`, `testMarkerFollowsItsSlide`, `TestFollowerExtendsTheGraceTime…`, `test_changes.py`, `check_retries.py` | A lower limit, or more seeds, cases or assertions | Stricter | Read. |
| `TestRetryStormsEndUnderRandomPauses`, `test_example.py`, `simnet`, the tests of `control`, the fake stores of `s3`, and other extracted helpers | Follow the code | Equal | Read. |
| `follower-time-ahead-of-copy.patch`, `forgotten-verified-time.patch` | Moved with their code | Equal | Read. All patches apply to a4c48b43 with `patch`; none was run. |

Running the old recovery model showed a product bug that no changed test hid: since 04d8d7c3, a node panicked during a forced recovery under load. Seeds 1, 10 and 18 failed with it. b2fee6c6 fixes it.
