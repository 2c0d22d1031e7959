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
