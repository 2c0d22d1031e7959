# A task of a closed or disconnected dask client replaced a later write

- **Found by** the clients tester, a model, on real processes: the link to the scheduler stalled, `compute()` failed, and the client was closed or lost its connection. The process wrote 2, and the array ended as 1.
- **Cause.** The [barrier](withdrawn-dask-task-overwrites.md) skipped each client that was not `running`, although its releases had not arrived.
- **Fix** (`_dask_releases.py`). Wrappers of dask's client record each release of an unfinished task, outside the client, until a barrier confirms it.
  - `close` and `shutdown` release the unfinished tasks and wait up to 1 s for that barrier. A normal close therefore leaves nothing to ask a scheduler that may be gone later.
  - If a stream ends with unconfirmed releases, writes ask the scheduler over a new connection whether it has removed the client. A refused connection counts as yes. So does no answer after twice dask's TCP timeout, by which the scheduler has dropped a dead connection itself.
  - A client that reconnects before the scheduler has seen the old stream end keeps its ID, and dask never releases the old tasks. It now desires and releases those keys on the new stream.
- **Failed on the way.** Recording only while the status was `running` missed a `release()` directly before `close()`, which sets the status from the caller's thread. `shutdown` recorded its keys again after they were confirmed.
- **Rejected.** Asking about every closed client at the next write: that fails ordinary writes after a remote cluster is torn down, and needs the client object.
- **Cost.** One barrier for each group of released unfinished tasks, also in a program that only reads. After a scheduler's host dies with unfinished tasks, writes wait up to 60 s from the end of the connection.
  That includes a cluster that is closed before a client which knows only its address and holds unfinished futures, if its host then drops packets: the scheduler sends no last message.
- **Tests.** `python/tests/test_dask_ended_client.py`. The tester's script passes in both cases.
- **Not covered.** A proxy that keeps the old connection open while the scheduler is unreachable for over 60 s: waiting without a limit would refuse every write for good after a scheduler's host has died.
  A program that imports dask after its last `Client` was created, pickled or used for a write, because nothing is wrapped by then.
  Both are expected failures: `test_task_of_closed_client_undoes_no_write_while_a_proxy_holds_its_connection`, and `test_failed_computation_undoes_no_write_in_any_import_order` with dask's threads.
