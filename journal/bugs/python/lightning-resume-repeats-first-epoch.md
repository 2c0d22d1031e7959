# A resumed Lightning run repeated the order of epoch 0

- **Found by:** the clients tester, a model.
- **How it showed:** after the checkpoint at the end of epoch 1, the run got the batches of epochs 0 and 1.
- **Cause:** Lightning skips `load_state_dict` after a finished epoch, and tells the epoch only to `loader.sampler.set_epoch`, which did not exist.
- **Fix:** the sampler records the epoch, and a loader without a position starts there. Later calls are ignored, or a run with `limit_train_batches` would
  no longer continue its epoch.
- **Test:** `test_sampler_sets_only_the_first_epoch`, which makes Lightning's calls. The original case passes with Lightning 2.6.6.
- **Not covered:** such a limited run resumes at the start of Lightning's epoch, since the loader never gets its state.
  `test_known_bug_limited_run_resumes_between_epochs` shows it. Obeying every `set_epoch` would pass it, but such a run would then never finish an epoch.
- **Also not covered**, found by the tester of this fix, a model: if `configure_optimizers` reads `trainer.estimated_stepping_batches`, as for `OneCycleLR`, Lightning 2.6.6
  skips `load_state_dict` within an epoch too, and the epoch starts again. The loader gets the same calls as between epochs, so it cannot detect this, and only a test with Lightning could show it.
  With the hooks that docs/python.md names, 27 of 27 resumed runs of both kinds were exact; without them, 12.

## Second fix, for both remainders

- **Fix:** Lightning saves the state in every checkpoint, and only omits to load it. The package registers a callback through Lightning's entry points, which loads it when training starts. Existing checkpoints need no change.
- **Test:** `python/tests/test_lightning.py`, with Lightning itself. It replaces the expected failure, whose imitated calls cannot reach a callback.
- **Cost:** every `Trainer` in the environment gets the callback, and logs that. With `limit_train_batches`, a reloaded loader now continues the previous one, and a resume with other parameters raises until `set_epoch` is called.
- **Not covered:** a source tree on `PYTHONPATH` has no entry points.
  If a checkpoint is at the loader's last batch but within a limited epoch, Lightning fills that epoch with the following batches. None is repeated or skipped.
