# The garbage collector could deadlock a Zarr call

- **Found by** a tester, a model, by reading. It was not seen in a program.
- **Cause.** Closing an unfinished coroutine cancels its call and leaves its parent, which took the locks of both. The collector can do that in a thread that holds either.
- **Fix.** Parents and children are linked without a lock, and the lock of the sockets is reentrant.
- **Test.** `test_finalizer_ends_a_call_in_a_thread_that_holds_a_lock` closes such a call by hand.
- **Cost.** None known.
