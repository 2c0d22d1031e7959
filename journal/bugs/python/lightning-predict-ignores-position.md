# `Trainer.predict` ignored the position of a `TileLoader`

- **Found by:** the tester of the Python fixes, a model. Before 6ca9255, the call raised.
- **Symptom:** After `load_state_dict` at batch 5 of 8, `predict` returned 8 batches. It ignored `set_epoch` too.
- **Cause:** Lightning reconstructs the loader from its arguments, and replays only the assignments made within a `*_dataloader` hook.
- **Fix:** The loader appends its current position to that list of assignments. Constructor parameters for the position would miss subclasses and loaders created in a hook.
- **Test:** `test_predict_starts_at_position_of_loader`. The tester's script passes. An earlier test whose hook raises left Lightning's recording enabled, which hid the bug in a full run, so that test now disables it.
- **Cost:** It depends on Lightning's private attribute `__pl_attrs_record`.
