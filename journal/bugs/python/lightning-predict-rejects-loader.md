# Trainer.predict rejected a TileLoader

- **Found by:** the clients tester, a model.
- **Symptom:** `MisconfigurationException` about `batch_size`.
- **Cause:** Lightning constructs the loader again from its attributes, three of which `TileLoader` passed a second time.
- **Fix:** `TileLoader` accepts its own values of those options, and names any other value in a `TypeError`.
- **Test:** `test_predict_gets_each_batch`. The tester's script passes.
- **Cost:** None known.
