# A wrapper that read a `TileLoader` in another thread moved its position past untrained batches

- **Found by** reading, by a model.
- **Cause.** A loader finds its `Trainer` on the call stack, which another thread does not have. The position then counted prefetched batches, so a saved state skipped them.
- **Fix.** Such a wrapper is refused like one in the Trainer's own thread. The callback finds the loaders that a training loader holds, and raises before a step if another thread has moved one.
- **Rejected.** Raising in the wrapper's thread can leave the Trainer waiting on a queue.
- **Not covered.** A wrapper that reaches its loader through a global or a function's closure. A `set_epoch` in a hook that Lightning skips at a resume.
- **Test.** `test_loader_that_a_wrapper_reads_in_another_thread_is_refused`.
