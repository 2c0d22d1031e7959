# A padded segment stayed although it was 83% dead

- **Found by** `TestCheckpointAllowanceDoesNotStopCompactionAfterTheLoadStops`, after other changes had given it a new schedule.
- **Cause:** a segment is self-paying by its own cost. This one had cost 1.6 because of padding, so it needed 84%, where the manual says 67% at 8+2.
- **Fix:** once the load has stopped, that test leaves out the padding. Under load it still counts, since padded seals could repeat in each turnover.
- **Wrong guess:** that a segment was compacted in the middle of the second wave. Deferring segments that an earlier wave had left due changed no byte, and was dropped.
- **Test:** `TestPaddingKeepsNoSegmentOnceTheLoadHasStopped`.

`TestCrashAtEveryStep/seal` failed at the same time. Its 22 tiles were within the margin in which a seal has its [random delay](../../decisions/seal-pacing.md), and the new schedule drew a long one. It now stages 34.
