# A worker hung if another thread opened an index at its fork

- **Found by:** the clients tester, a model.
- **Symptom:** A loader timed out while a thread opened a `StorageIndex` in a loop.
- **Cause:** Only `read_keys` held the lock that a fork waits for. `__init__` and `build` called SQLite without it, so the child inherited locked mutexes.
- **Fix:** Each SQLite call holds the lock. `build` releases it between statements, so a fork does not wait for a listing.
- **Test:** `test_each_sqlite_call_holds_fork_lock`. The tester's script completes its 100 epochs.
- **Cost:** A fork or an index read waits for the commit of a concurrent `build`.
- **Not covered:** The program's own SQLite calls.
