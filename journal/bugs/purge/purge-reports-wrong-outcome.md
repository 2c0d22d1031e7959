# Four wrong outcomes of a purge

- **Found by:** the operator tester and the testers of the access, gateway and recovery fixes, all models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A receipt confirmed a node that was removed before any shard asked it | The list was that of the first map | It must also be a member in the last map | `TestReceiptOmitsANodeThatIsRemovedBeforeItIsAsked` |
| With two of five nodes down, the exit code was 1 and not 3 | No segment can be rewritten | Every node is pending, with a receipt; the Go client also returns the error | `TestPurgeWithoutEnoughNodesIsPendingOnAll` |
| With a leader of version 2, a scoped purge succeeded and left an upload open | Its denial of a listing was taken for "out of scope" | A lookup, which both releases authorize alike, decides the scope, so the purge fails until the upgrade is complete | `TestScopedPurgeFailsIfItCannotListAnUpload`, with a stub for that leader |
| `--json` omitted the warning about a mistyped prefix | | It goes to standard error | `TestJSONPurgeWarnsOfAMistypedPrefix` |

`TestPurgeOfNameKeepsUploadsOfLongerNames` is the missing test of row 18. The fixes cost nothing.

## Still open

- **A mistyped prefix exits with 0 (row 50),** now [only without a final slash](purge-hides-what-it-left.md). A complete purge leaves no trace of its names, and nodes forget deleted directories when they restart, so a repeated purge and a mistyped one meet the same state.
  The audit log could tell them apart only within its retention, and only for a credential that may read it. The case storage/purge_exits_on_full_ssd also requires 0 for a prefix that never existed.
- **A shard boundary keeps a directory's name (row 48),** and so do that directory's catalog record and the checkpoint manifests. Removing the record alone would erase nothing. The boundary can only go if the
  empty range between it and a shorter one moves to the neighbor, which needs a new operation in both shards' logs, and so a new feature level.
