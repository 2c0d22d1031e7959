# An abandoned read iterator could deadlock its Python process

- **Found by** the writes fixer, a model: 3 of about 20 runs of the Lightning tests with an exception hung.
- **Cause.** The garbage collector finalized `map_ordered` in a starting thread, which held `threading`'s shutdown lock. The finalizer joined the pool's threads, and in Python 3.12 that needs the same lock.
- **Fix.** An abandoned iterator joins no thread.
- **Test.** `test_abandoned_iterator_joins_no_thread`.
- **Cost.** Its reads in flight finish in the background.
