# The position of a TileLoader under Lightning

## The problem

The position advanced at each yield, and a callback moved it back by the difference of Lightning's private counters. Eleven
entries in [bugs/python](../bugs/python) are corrections of that difference, and three known issues remained: a hook's sample, a
validation and a prefetch all look like a training fetch to a counter. Without the callback (Lightning 1, or no entry points),
a resumed run silently got other batches.

## Options

| Option | Verdict |
|---|---|
| Keep the counters, and refuse more set-ups | Rejected: it refuses only what we have thought of. |
| Recognize the batch in `on_train_batch_start` | Rejected by reading: Lightning rebuilds the batch when it moves it to the device. |
| Take the last yield before that hook for the step's batch | Rejected by reading: a prefetch, or an earlier callback's sample, is later. |
| Ask the call stack who iterates, queue the training loop's fetches, and commit one when a step ends | Chosen |

Lightning gives a loader no reference to its `Trainer`, so the stack is also the only way to notice a missing callback. The search
uses the names of four public classes, once for each iteration. Before each step the head of the queue must equal the position,
or the run raises.

That serves set-ups which we had planned to refuse: a loader shared with validation, and reloaded loaders with a second `fit` or
`limit_train_batches`. Without entry points the loader adds the callback itself if it has missed no step and no checkpoint.

## Found on the way

- With persistent workers, a second iterator reset the first one's workers, also without Lightning. The first now restarts at its own batch.
- The sanity check moved a validation `TileLoader`, so the first validation lacked two batches.
- A user's callback runs before those of entry points, and could save a checkpoint before the commit. Ours moves itself to the front once it has a `TileLoader`.

## Evidence

`test_lightning_random.py` draws Trainer options, hooks, tuners, failures and five kinds of checkpoint. Its oracle is a position that
the module keeps in its own checkpoints. 200 seeds pass with Lightning 2.6.6. Its first 13 failures were a wrong guess of the
oracle: `lr_find` sets `limit_val_batches`. The earlier code fails 22 of the first 30 seeds.

We guessed 2.2 as the lower bound. The Lightning tests pass with 2.5.5, but 5 fail with 2.5.0 and 26 with 2.2.5, so the bound is 2.5.5.

## Left

- `predict` still gets the position through Lightning's private `__pl_attrs_record`, so the version is bounded.
- Lightning skips the epoch hooks when it resumes from an epoch's last step. A `set_epoch` in them is then not called, and the run continues with the next batch.
- A wrapper that iterates in another thread has no `Trainer` on its stack.
