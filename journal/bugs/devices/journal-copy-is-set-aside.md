# The copy of a deleted journal was set aside after SIGTERM

- **Found by** the tester of the status fixes, a model.
- **Showed:** after the runbook's copy from `/proc/PID/fd` and a normal restart, three of five nodes set their state aside, and the cluster needed `recover`.
- **Cause:** `SaveFinalPosition` appended an empty record to the deleted file, and gave that position to the witness. `runWitness` did the same under a minimal quorum.
- **Fix:** a suspended node gives the witness the position of its last Raft state or payload, and appends no record for it.
- **Rejected:** no witness record at all, which would accept a copy that lacks the last acknowledged put.
- **Test:** `TestCopyOfASuspendedSSDIsAcceptedUnlessItLacksAPut`.
- **Cost:** none known. A copy from before the suspension may still be set aside.
