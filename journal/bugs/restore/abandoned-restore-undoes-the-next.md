# An abandoned restore undid the next one, or made it report lost tiles

- **Found by** a tester, a model, on unchanged binaries without faults.
- **Showed as:** a caller gave a restore up and restored to the present instead. That changed nothing and succeeded, and the first then replaced 2,000 tiles: 22 of about 160 pairs.
  A repeat of the same restore reported all tiles as lost in 3 of about 550.
- **Cause:** only mutations have fences. A slice without one left the abandoned request's fence valid, and never noticed a write between its reads of the live tiles and of the versions.
- **Fix:** a slice claims its selection when it is accepted, or when it has found nothing to change. That makes the earlier fences of overlapping restores to other times stale. A key that would be reported as lost or unknown must be unchanged since the fence.
- **Rejected:** claiming at the start of a slice, with which two running restores refuse each other for good. Checking the fence of every unchanged key, with which one busy key slows a dry run to one key in five requests.
- **Cost:** of two concurrent restores of the same keys to different times, one repeats its slices, and can time out. Claims are only in the leader's memory, since a new term accepts no earlier fence.
- **Test:** `TestAbandonedRestoreDoesNotDisturbTheNextOne` fails without the claims. `TestConcurrentRestoreMakesNoTileSeemLost` counts a false loss without the check of the fence.
