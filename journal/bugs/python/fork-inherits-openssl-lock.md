# A child that was forked just after a batch call hung

- **Found by** a full run of CI, in `test_forked_processes_share_no_connection`. The child was still there, and gdb showed it in `ossl_init_thread_start`, waiting for a write lock that none of its threads held.
- **Cause:** each batch call has its own threads. Up to Python 3.12, `Thread.join` returns before the thread has run its native destructors, and that of OpenSSL takes this lock.
  That the parent's exiting thread held it is inferred: the test forks right after such a call. A data loader that starts its workers after a read does the same.
- **Fix:** a fork waits, for at most 2 s, until the threads of finished or abandoned calls have left `/proc/self/task`. A fork beside a running call of another thread stays unsafe, as with any use of OpenSSL.
- **Test:** `test_fork_waits_until_the_threads_of_a_call_have_exited`, which slows a thread's exit with a destructor of its own. The Python fixer, a model, later forked 1,330 times over TLS, directly after batch reads, abandoned iterators, uploads and `asyncio.run`: no child hung, and the slowest fork took 57 ms.

This may also have been [the run of CI that hung](../open-leads.md#a-ci-run-that-hung) for 90 minutes.
