# An abandoned read iterator could deadlock its Python process

- **Found by** the writes fixer, a model: 3 of about 20 runs of the Lightning tests with an exception hung.
- **Cause.** The garbage collector finalized `map_ordered` in a starting thread, which held `threading`'s shutdown lock. The finalizer joined the pool's threads, and in Python 3.12 that needs the same lock.
- **Fix.** An abandoned iterator joins no thread.
- **Test.** `test_abandoned_iterator_joins_no_thread`.
- **Cost.** Its reads in flight finish in the background.
- **A regression,** found by a tester, a model: after `next(iter(dataset))`, a worker of the next `TileLoader` hung in 7 of 508 runs. It was forked while the background read held a mutex of SQLite.
  A fork now waits for the threads that read an index (`test_fork_waits_for_index_read`). Then 0 of 1,101 hung.
