# A Zarr store hung after all tasks of its event loop were cancelled

- **Found by:** the clients tester, a model.
- **Symptom:** A later `set` on that loop never returned.
- **Cause:** A sender that was cancelled before it took its batch left `Batcher._is_collecting` true. One that was cancelled later left its uncancelled callers waiting.
- **Fix:** The sender's done callback ends the collection. A sender that is cancelled in flight cancels its callers.
- **Test:** `test_cancelled_sender_blocks_no_call`, at each pass of the loop. The tester's script passes.
- **Cost:** None known.
