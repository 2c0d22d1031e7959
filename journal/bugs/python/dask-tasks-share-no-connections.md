# Tasks of dask.distributed ran out of open files, and each waited for the same paused node

- **Found by** the clients tester, a model. `to_zarr` with 2,500 chunks failed under a limit of 1,024 open files. With one node of five paused, 200 chunks took 153 s instead of 5 s.
- **Cause.** Each task unpickles a client, which had no connections and knew of no failure. The store's batchers referred to the store, so its sockets stayed open until a full garbage collection.
  A failed gateway was also avoided for only 10 s, after a timeout of 15 s.
- **Fix.** The unpickled copies in a process share their pools, failures and leaders, for the last eight sets of endpoints. The batchers refer only to the client.
  A gateway is avoided for four times the duration of its failed attempt, from 10 s to 120 s. Both of the tester's scripts pass.
- **Cost.** A worker keeps idle connections after its tasks have ended. A gateway that has recovered from a timeout gets no requests for up to a minute.
- **Test.** `python/tests/test_connections.py`.
