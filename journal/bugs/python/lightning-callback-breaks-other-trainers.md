# The Lightning callback broke trainers without a TileLoader

- **Found by:** the tester of the callback, a model. With the package installed, Lightning 1.9.4 raised `AttributeError` with `reload_dataloaders_every_n_epochs`, and 2.6.6 raised `TypeError` on resuming a loader whose state is `None` or a number.
- **Cause:** every `Trainer` gets the callback, which assumed the API of Lightning 2 and that each state is a dictionary.
- **Fix:** Lightning 1 gets no callback, and other states are ignored.
- **Tests:** `test_run_without_tile_loader_resumes`, `test_lightning_1_gets_no_callback`.
- **Cost:** None known.
