# An import leaves out tiles under a legal hold (D8)

- **Found by** the recovery tester, a model.
- **How it showed:** 200 held tiles were `skipped as expired`, with exit code 0.
- **Cause:** The plan applied the destination's lifecycle rules, and not its holds.
- **Fix:** A held key is never skipped. Holds are not copied, so the runbook's first step sets them.
- **Test:** `TestImportBucket/held`.
- **Cost:** One listing of holds for each run.
