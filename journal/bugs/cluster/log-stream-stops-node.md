# A closed log stream killed nodes, and a blocked one stopped a shard (F2, F11)

- **Found by** the tester of public bug reports, a model (`public/closed_log_stream_kills_nodes`, `public/blocked_log_stream_stops_shard`).
- **Showed** as four nodes that died of SIGPIPE at a failover, and as a leader that took no write while its log's reader was stopped.
- **Cause:** each task wrote to standard error itself, some with a lock held. Go ends a process on EPIPE at descriptor 2.
- **Fix:** a node ignores SIGPIPE. One goroutine writes the log from a queue of 4,096 records; beyond that, records are dropped and counted.
  A failed node exits even if its last message cannot be written.
- **Tests:** `TestNodeServesWithAClosedLogStream`, `TestNodeServesWithABlockedLogStream`.
- **Cost:** a stalled reader loses records, and so does a kill for those still queued. The audit log is not affected.
