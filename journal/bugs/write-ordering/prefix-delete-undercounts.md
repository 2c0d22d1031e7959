# `DeletePrefix` returned too low a count, and no error

- **Found by** the core tester, a model: 18 of 21, once, during splits and a one-way cut.
- **Cause.** A retry found an empty slice, and ignored the error of its search for the earlier attempt. So a leader that was just deposed, or had forgotten the result, answered 0.
- **Fix.** `commitDeletes` returns that error. The sender asks the next leader, or reports an unknown outcome.
- **Test.** `TestForgottenPrefixDeleteReportsNoCount`. The tester's run was not repeated, so it may have had another cause.
