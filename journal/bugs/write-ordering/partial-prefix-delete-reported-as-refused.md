# A prefix delete that had deleted tiles returned an error that means "no effect"

- **Found by** reading, as an open lead. A fixer, a model, reproduced it in the simulation.
- **Showed as** `ErrLegalHold` after 1,024 deletes, when a hold was set between two slices.
- **Cause.** `DeletePrefix` returned the error of its last request. Refusals and the context's error took the same path.
- **Fix.** After the first deleted tile, every error is `ErrUnknownOutcome`. Its message has the count and the cause.
- **Test.** `TestHoldDuringPrefixDeleteIsNotReportedAsWithoutEffect`.
- **Cost.** Only the next call's error matches the cause with `errors.Is`.
