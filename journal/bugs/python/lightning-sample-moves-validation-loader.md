# A hook's sample of the validation loader changed later validations and predictions

- **Found by** the clients tester, a model. `predict` omitted a batch for each sample. Once rank 0's samples had reached the next epoch, each validation repeated some tiles and omitted others.
- **Cause.** Only the training loader was protected from a hook's iteration, and nothing compared the ranks' positions.
- **Fix.** No hook's iteration moves a loader that the `Trainer` has set up. An earlier iteration can still move it, so validation and `test` take rank 0's epoch,
  `fit` and `predict` raise if the ranks' positions differ, and `predict` raises after an iteration that has stopped within an epoch, as `fit` does.
- **Cost.** With several ranks, one collective operation at the start of each pass.
- **Tests.** `test_sample_of_evaluation_loader_does_not_move_it`, `test_sample_before_predict_is_refused`, `test_ranks_in_different_epochs_validate_each_tile_and_do_not_train`.
