# A resumed Lightning run repeated the order of epoch 0

- **Found by:** the clients tester, a model.
- **How it showed:** after the checkpoint at the end of epoch 1, the run got the batches of epochs 0 and 1.
- **Cause:** Lightning skips `load_state_dict` after a finished epoch, and tells the epoch only to `loader.sampler.set_epoch`, which did not exist.
- **Fix:** the sampler records the epoch, and a loader without a position starts there. Later calls are ignored, or a run with `limit_train_batches` would
  no longer continue its epoch.
- **Test:** `test_sampler_sets_only_the_first_epoch`, which makes Lightning's calls. The original case passes with Lightning 2.6.6.
- **Not covered:** such a limited run resumes at the start of Lightning's epoch, since the loader never gets its state.
