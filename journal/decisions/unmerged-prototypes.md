# Work that is written but not merged

API errors stalled the second session, so these missed its last merge. Each is a patch in journal/prototypes, whose first line names its base commit.
Apply it there with `git apply`, rebase, finish it, and delete the patch. None has passed the full CI.

| Patch | Has | Known state |
|---|---|---|
| `clock-confirmation.patch` | The fix of [K11](clock-confirmation.md), which must precede speed work | The five earlier failures are gone. The last full simulation failed `TestPutsInTheBacklogOfALeaderSucceed` and `TestRestartDoesNotReadTheIndex`; the patch has later changes. It conflicts with the gateway's admission. |
| `change-feed.patch` | Completion, the change feed and its Go iterator | An independent check of an earlier form got all 108,482 puts through faults. |
