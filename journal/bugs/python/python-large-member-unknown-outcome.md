# A failover ended a Python upload whose members exceeded the tile limit

- **Found by:** the tester of the clients' fixes, a model.
- **Symptom:** With `--chunk-size 128KiB`, 2 of 27 uploads of 900 KB tiles raised `UnknownOutcomeError` while nodes were killed and paused. So did one whose request was lost.
- **Cause:** The error of a large member ended the tar upload, so a ticket resolved none of the other members.
- **Fix:** With a ticket, a large member has its own result, like any other.
- **Test:** `python/tests/test_held_writes.py`: `test_lost_upload_of_large_members_is_sent_again`.
- **Cost:** None measured.
