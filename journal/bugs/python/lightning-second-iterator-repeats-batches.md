# Lightning repeated batches after a hook had read from the loader

- **Found by:** the tester of the Python fixes, a model.
- **Symptom:** `next(iter(trainer.train_dataloader))` within each epoch gave epochs of 8, 1, 8 and 1 batches. It was a regression of 81b35cc.
- **Cause:** Lightning's iterator replaced the position that the second iterator had set, but not its count of yields, by which the callback rewinds.
- **Fix:** Each iterator sets both.
- **Test:** `test_second_iterator_in_hook_repeats_no_batch`.
- **Cost:** None known.
